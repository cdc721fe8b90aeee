# A workstation may lose its link for a minute with no harm. Meanwhile its shot kills a helper that prints its progress, as
# Python's `subprocess.run(timeout=...)` does, and goes on. The job gives 0. The control keeps the link.
machines 3
workstation
cat >helper <<'END'
import itertools, time
for line in itertools.count():
    print(line, flush=True)
    if line % 20 == 0: time.sleep(0.003)
END
cat >shot <<'END'
import os, subprocess, time
def await_file(name):
    while not os.path.exists(name): time.sleep(0.1)
helper = subprocess.Popen(["python3", "helper"])
await_file("away")
helper.kill()
helper.wait()
await_file("back")
print("done")
END
start job on 9 bash -o pipefail -c 'vp run python3 shot | cat'
await said job '^2000$'
trigger unplug 9
sleep 1
touch away
sleep 3
heal
touch back
finish job 40
[[ $status = 0 && $(tail -n 1 job.out) = "done" ]] || fail "status $status: $(cat job.err)"
