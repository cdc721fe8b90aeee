# A renderer is being moved when the agent at its destination is killed. The move is given up, the renderer finishes at its source,
# and the job gives 0. The control lets the move end.
cluster 2
cat >render <<'END'
import os, time
scene = os.urandom(1 << 20) * 600
print(os.getpid(), flush=True)
while not os.path.exists("finish"): time.sleep(0.1)
print("done")
END
cat >killer <<'END'
import os, subprocess
agents = lambda: set(subprocess.run(["pgrep", "-x", "vpd-agent"], capture_output=True).stdout.split())
is_large = lambda pid: int(open(f"/proc/{int(pid)}/statm").read().split()[1]) > 5000
sources = agents()
print("ready", flush=True)
while not (new := agents() - sources): pass
agent = int(new.pop())
while not any(map(is_large, subprocess.run(["pgrep", "-g", str(agent)], capture_output=True).stdout.split())): pass
os.kill(agent, 9)
END
start job env VP_NODE=1 vp run --place here python3 render
await said job .
trigger start killer python3 killer
trigger await said killer ready
try move 30 vp migrate "$(cat job.out)" 2
control || [ "$status" != 0 ] || fail "set-up: the move had ended"
touch finish
finish job 20
[[ $status = 0 && $output = *done ]] || fail "$seen"
