# A frame watches a folder with inotify. It appends to a log there, and then sets that log's time. The time stays.
# Control: the script on the other machine does not have the log open.
plan='--tag 2=second' machines 2
caching='' file_server 1 2
: >server/log
cat >frame.py <<'END'
import ctypes, os, time
libc, in_modify = ctypes.CDLL(None), 2
libc.inotify_add_watch(libc.inotify_init(), b"files", in_modify)
log, kept = os.open("files/log", os.O_WRONLY | os.O_APPEND), 0
for _ in range(30):
    os.write(log, b"line\n")
    os.utime("files/log", (1000, 1000))
    time.sleep(0.05)
    kept += os.stat("files/log").st_mtime == 1000
print(kept)
END
try job 30 on 1 vp run -c "$(either 'exec 3>>files/log' :); need -t second python3 frame.py 3>&-"
expect 0 30
