# Programs begin on a farm where no mount caches, so that their looks at paths cost no stop. Then the machines' mounts change under them.
# They see a frame's file through a new mount that caches, as do their older threads, their children, and one with a filter of its own.
# They can still move. When their machine loses that mount, their jobs fail, and do not take it for empty. Control: the mount is there from the start.
plan='--tag 2=far' machines 2
cat >script <<'END'
import ctypes, os, resource, subprocess, sys, threading, time
def await_file(name):
    while not os.path.exists(name): time.sleep(0.05)
def check(who):
    await_file("mounted")
    name = f"files/{sys.argv[1]}-{who}"
    assert not os.path.exists(name)
    subprocess.run(["vp", "run", "need", "-t", "far", "touch", name], check=True)
    print(os.path.exists(name), flush=True)
stops = lambda: resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
before = stops()
for _ in range(1000): os.stat("script"); os.close(os.open("script", os.O_RDONLY))
print("unseen" if stops() - before < 500 else "seen", flush=True)
if sys.argv[1] == "filtered":
    allow = ctypes.c_uint64(0x7fff0000_0000_0006)
    assert ctypes.CDLL(None).prctl(22, 2, (ctypes.c_uint64 * 2)(1, ctypes.addressof(allow))) == 0
thread = threading.Thread(target=check, args=["thread"])
thread.start(); thread.join()
check("main")
if os.fork() == 0: check("child"); os._exit(0)
os.wait()
print(os.getpid(), file=open(f"{sys.argv[1]}.pid", "w"), flush=True)
await_file("unmounted")
print(os.path.exists("files/plain-main"))
END
control && caching='' file_server 1 2
ways=(plain filtered moved)
for way in "${ways[@]}"; do start "$way" on 1 bash -o pipefail -c "vp run --place here python3 -S script $way 2>&1 | cat"; done
for way in "${ways[@]}"; do await said "$way" seen; done
caching='' trigger file_server 1 2
mark 1 /mnt/files
sleep 1
touch mounted
for way in "${ways[@]}"; do await test -s "$way.pid"; done
on 1 vp migrate "$(cat moved.pid)" 2 >/dev/null || fail "a program could not move"
trigger on 1 umount -l files
sleep 2
touch unmounted
for way in "${ways[@]}"; do
	finish "$way" 20
	wanted="$(either unseen seen) True True True True"
	control || [ "$way" = moved ] || wanted='unseen True True True *vp: a machine lacks the shared folder /mnt/files'
	[[ $output = $wanted* && ($wanted != *lacks* || $status != 0) ]] || fail "$seen"
done
