# An artist submits more shots than `user_agents` lets run programs at once. Each pipes its frames into `tee`. They take turns,
# and all finish. The setting stands for its default of 256 a node, which the control keeps.
cluster 3
vp cluster down --keep >/dev/null
trigger sed -i '1i user_agents = 3' "$VP_CLUSTER"/private/node-?.toml
vp cluster up >/dev/null
cat >shot <<'END'
{
	sleep 2
	for frame in 1 2 3 4; do { sleep 0.5; touch "$1.$frame.exr"; } & done
	wait
} | tee "$1.log"
END
for shot in $(seq 24); do vp run --detach shot "$shot" >/dev/null; done
pictures() { find . -name '*.exr' | wc -l; }
is_done() { [ "$(pictures)" = 96 ]; }
keeps_gaining 15 pictures is_done || fail "stuck at $(pictures) pictures of 96: $(vp ps -o why= | sort -u | paste -sd' ')"
