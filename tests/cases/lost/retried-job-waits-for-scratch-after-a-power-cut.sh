# "Recover from a power cut: start the machines." They are up before the server of `scratch`, so each has only its bare mount point for
# some seconds. No node takes work on that. The `--retry` job then skips its finished frames, and what it leaves in /tmp is on the farm.
# Control: `scratch` is mounted first.
machines 4
mkdir server out
for n in 1 2 3 4; do on $n mount --bind scratch server; done
cat >shot <<'END'
for f in 1 2 3; do need -o out/$f sh -c "echo $f >>rendered; echo picture >out/$f"; done
[ $VP_ATTEMPT != 1 ] || { : >begun; sleep 1000; }
echo movie >/tmp/movie
END
job=$(on 1 vp run --detach --retry 3 shot)
await test -e begun
for n in 1 2 3 4; do on $n vp cluster pause $n; done
for n in 1 2 3 4; do
	on $n vp cluster down --keep
	trigger on $n mount -t tmpfs -o mode=755 tmpfs scratch
done
for n in 1 2 3 4; do start up$n on $n vp cluster up; done
await all_up 4 2>/dev/null
sleep 6
for n in 1 2 3 4; do trigger on $n mount --bind server scratch; done
all_work() { on 1 vp nodes --json | jq -e 'all(.state == "up" and (.why // "") == "")' >/dev/null; }
await all_work
try wait 30 on 1 vp wait "$job"
expect 0 ""
try look 10 on 1 vp run cat /tmp/movie
[ "$output $(paste -sd, rendered)" = "movie 1,2,3" ] || fail "the job gave 0, frames $(paste -sd, rendered) were rendered, and $seen"
