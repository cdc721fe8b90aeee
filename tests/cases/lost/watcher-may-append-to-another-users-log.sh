# A frame watches a folder with inotify, and appends to a log there that all may write, but another user owns. The job succeeds.
# Control: the script on the other machine does not have the log open.
plan='--tag 2=second' machines 2
caching='' file_server 1 2
install -m 666 /dev/null server/log
cat >frame.py <<'END'
import ctypes, time
libc, in_modify, in_close_write = ctypes.CDLL(None), 2, 8
libc.inotify_add_watch(libc.inotify_init(), b"files", in_modify | in_close_write)
with open("files/log", "a") as log: print("line", file=log)
time.sleep(1)
END
try job 30 on 1 victim vp run -c "$(either 'exec 3>>files/log' :); need -t second python3 frame.py 3>&- && cat files/log"
expect 0 line
