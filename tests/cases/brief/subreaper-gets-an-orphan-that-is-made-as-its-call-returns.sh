# A process becomes a subreaper while the node of its grandchild is slow. Whatever is orphaned once the call has returned is its
# child. Control: the node is not slow.
cat >reaper.py <<'END'
import ctypes, os, time
if os.fork() == 0: os.execvp("vsh", ["vsh", "-c", "migrate 4; (migrate 1; (echo $VPID >worker; until [ -e over ]; do sleep 0.1; done; exit 7) &"
                                                  " until [ -e set ]; do sleep 0.05; done) & wait; : >over"])
while not os.path.exists("go"): time.sleep(0.02)
ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)
open("set", "w").close()
codes = []
while True:
    try: codes.append(os.waitstatus_to_exitcode(os.wait()[1]))
    except ChildProcessError: break
print(*sorted(codes))
END
cluster 4
VP_NODE=1 start job vp run --place here python3 reaper.py
await test -s worker
trigger vp cluster pause 4 >/dev/null
touch go
sleep 1
trigger vp cluster resume 4 >/dev/null
finish job 30
expect 0 '0 7'
