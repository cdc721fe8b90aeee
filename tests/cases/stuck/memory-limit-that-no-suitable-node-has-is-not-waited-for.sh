# Frames need the GPU node, which has 8G. A wrangler gives them 16G, which only another node has. The limit is refused, or the frames
# fail as any need does that no node could meet, or at least `vp jobs` says what is wrong. Control: 6G.
vp cluster up --nodes 2 --cores 2 --memory 8G,32G --devices 1=gpu:1 >/dev/null
job=$(vp run -d -c 'until [ -e go ]; do sleep 0.1; done; need -m 4G -r gpu=1 echo rendered')
vp limit "$job" --memory "$(either 16G 6G)" || true
touch go
try shot 10 vp wait "$job"
[ "$status" != none ] || vp jobs --json "$job" | jq -e '.[0].waiting_for // "" | test("limit|memory")' ||
	fail "on an idle farm the frame still waits, for '$(vp ps --json | jq -r '.[] | select(.state == "queued").why')'," \
		"and the job for $(vp jobs --json "$job" | jq '.[0].waiting_for')"
