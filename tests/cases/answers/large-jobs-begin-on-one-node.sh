# Three jobs of 199,000 processes, each with one parent, begin on node 1, which has 262,144 PIDs. Each collects every status.
# Control: a single job.
# Time limit: 150 s
cluster 6
cat >parent <<'END'
trap 'trap "" USR1; n=0; while wait -n; [ $? = 138 ]; do n=$((n + 1)); done; echo $n; exit 0' USR1
n=0; while [ $((n += 1)) -le 199000 ]; do sleep 1000 & done
echo "forked $$"; wait
END
jobs=$(either 'one two three' one)
for name in $jobs; do start "$name" env VP_NODE=1 vp run parent; done
for name in $jobs; do within 100 said "$name" forked || fail "job $name did not fork them all: $(cat "$name.err")"; done
for name in $jobs; do
	vp kill -s USR1 --job "$(awk '{ print $2 }' "$name.out")"
	finish "$name" 60
	[[ $status = 0 && $output = *199000 ]] || fail "$seen"
done
