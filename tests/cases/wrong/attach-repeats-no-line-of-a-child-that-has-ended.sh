# Children on all nodes print a line and end, so that each line is on two nodes. One client after another attaches to the job.
# Nothing fails, so each line goes to just one of them.
cluster 4
start client0 vp run --place random -c 'echo $$ >job; k=0
	until [ -e go ]; do for _ in 1 2 3 4; do k=$((k + 1)); echo $k & done; wait; done'
await said client0 100
last=$(either 12 0)
for k in $(seq "$last"); do
	start "client$k" env VP_NODE=$((k / 2 % 4 + 1)) vp attach "$(cat job)"
	await said "client$k" .
	finish "client$((k - 1))" 20
done
touch go
finish "client$last" 20
[ "$status" = 0 ] || fail "$seen"
sort -n client*.out >lines
seq "$(tail -n 1 lines)" | cmp -s - lines || fail "of $(tail -n 1 lines) lines, $(uniq lines | wc -l) came, and $(uniq -d lines | wc -l) came twice"
