# Once `vp run --detach` has printed the job's ID, the script may be written anew for the next shot. That holds for a
# long list of frames, as it does for a short one, which is the control.
cluster 4
cat >submit.py <<'END'
import subprocess, sys
for shot in range(20):
    with open("job.sh", "w") as script:
        script.write(f"echo {shot}\n" + ": render one more frame of this shot\n" * int(sys.argv[1]))
    subprocess.run(["vp", "run", "--detach", "--output", f"{shot}.log", "job.sh"], check=True)
END
python3 submit.py "$(either 1000 800)" >ids
shot=0 wrong=
while read -r job; do
	try job 10 vp wait "$job"
	[ "$(cat $shot.log)" = $shot ] || { ! control && [ "$status" != 0 ]; } || wrong+=" $shot:'$(cat $shot.log)'"
	shot=$((shot + 1))
done <ids
[ -z "$wrong" ] || fail "these shots gave status 0, and ran another's script or none:$wrong"
