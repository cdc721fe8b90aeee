# Ctrl-C of a Python program that is in `Cluster.run(..., grace=20)` lets the job's trap save its work, as it does
# for `vp run --grace 20`, which is the control.
cluster 2
cat >shot <<'END'
trap 'sleep 5; echo saved >checkpoint; exit 3' INT
: >began
while :; do sleep 0.1; done
END
if control; then
	start caller vp run --grace 20 shot
else
	start caller env PYTHONPATH=/mnt/lib/python python3 -B -c 'import vproc; vproc.Cluster().run(["shot"], grace=20)'
fi
await test -e began
kill -s INT -- "-${pid_of[caller]}"
try job 30 vp wait "$(vp jobs --json | jq '.[0].job')"
[[ $status = 3 && -e checkpoint ]] || fail "the trap was cut short: $seen"
