# A frame watches a log with inotify, and a vsh that it starts on the same machine appends to that log. The frame hears of it, or the job fails.
# The control runs on plain Linux.
plan='--tag 2=second' machines 2
caching='' file_server 1 2
: >server/log
cat >frame.py <<'END'
import ctypes, os, select
libc, in_modify = ctypes.CDLL(None), 2
events = libc.inotify_init()
libc.inotify_add_watch(events, b"files/log", in_modify)
os.system("vsh -c \"sleep 2; echo line >>files/log\"")
print("heard" if select.select([events], [], [], 5)[0] else "nothing")
END
try job 40 on 1 $(either 'vp run' "env PATH=/mnt/lib/plain:$PATH sh") -c "exec 3>>files/log; need -t second python3 frame.py 3>&-"
expect 0 heard
