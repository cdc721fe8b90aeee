# Under dash and bash, what ignores SIGINT only for `&` gets SIGTERM at Ctrl-C, and what has said `trap '' INT` keeps its
# grace, however the script is written. Control: vsh.
cluster 3
cat >shot <<'END'
shell=$1 empty=
(echo ready; sleep 60; :) &
(trap 'echo cleaned; exit' TERM; trap : EXIT; echo ready; sleep 60; :) &
(echo ready; while :; do :; done) &
(trap '' QUIT HUP; (echo ready; sleep 60; :) & wait) &
"$shell" -c 'false && trap "" INT; echo ready; sleep 60; :' &
(trap '' QUIT INT; echo ready; sleep 4; echo saved) &
(trap '' INT; (echo ready; sleep 4; echo saved) & sleep 4 & wait $! && wait && echo saved) &
(trap '' INT; sleep 4 | (echo ready; read -r _); echo saved) &
"$shell" -c 'c=tr; eval "${c}ap \"\" 2"; (echo ready; sleep 4; echo saved) & sleep 4 && wait && echo saved' &
wait
END
all_ready() { [ "$(grep -c ready job.out)" = 9 ]; }
for shell in $(either 'dash bash' vsh); do
	start job vp run --grace 40 "$shell" shot "$shell"
	await all_ready
	sleep 0.5
	signal INT job
	finish job 20
	[ "$status" != none ] && said job cleaned && [ "$(grep -c saved job.out)" = 6 ] || fail "$shell: $seen"
done
