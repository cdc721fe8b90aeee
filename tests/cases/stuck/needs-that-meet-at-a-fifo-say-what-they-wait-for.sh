# A frame holds the farm's only room, and is blocked at a FIFO on a queued one. `vp jobs` says what the stuck job is
# waiting for. Control: they are joined by a pipe.
vp cluster up --nodes 3 --cores 1 --memory 1G --tag 2=render >/dev/null
mkfifo fifo
start job vp run -c "$(either 'need -t render cp /etc/passwd fifo & sleep 1; need -t render wc -l fifo' \
	'need -t render yes | { sleep 1; exec need -t render wc -l; }')"
await listed 'any(.state == "queued")'
has_reason() { vp jobs --json | jq -e '.[0].waiting_for | . != null and . != ""' >/dev/null; }
within 20 has_reason || fail "the job is stuck for good, and vp jobs gives no reason: $(vp jobs --json | jq -c '.[0] | {state, queued, waiting_for}')"
