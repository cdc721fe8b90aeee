# inotify cannot report another machine's change, nor an append to a log that another machine keeps. So a job that has spread is refused
# every watch on a file server, one that spreads under a watch fails, and the user is told why. Any other watch is served. Control: plain Linux.
mkdir files
plan='--tag 2=second' declared='--exact fuse' scratch=/mnt/files machines 2
cp -a files server
caching=lookupcache=none,noac file_server 1 2
for n in 1 2; do on "$n" vp cluster restart --no-wait "$n"; done
await on 1 vp run -c 'migrate 1 && migrate 2'
mkdir server/.hot server/plain
: >server/log
run() { try job 30 on 1 $(either "vp run ${2:-}" "env PATH=/mnt/lib/plain:$PATH sh") -c "$1"; }
ln -s files/plain link
cat >watcher.py <<'END'
import ctypes, errno, os, sys, threading, time
libc = ctypes.CDLL(None, use_errno=True)
events = libc.inotify_init()
def watch(path, mask):
    return "watched" if libc.inotify_add_watch(events, path.encode(), mask) > 0 else errno.errorcode[ctypes.get_errno()]
def watch_all():  # For a write, a close, a rename, a new name and a removal.
    return {watch(path, mask) for path in sys.argv[1:] for mask in (2, 8, 0x80, 0x100, 0x200)}
answers = watch_all()
threading.Thread(target=time.sleep, args=(99,), daemon=True).start()
print(*sorted(answers | watch_all()), watch("files/missing", 2))
events, own = libc.inotify_init(), f"/dev/shm/hot{os.getpid()}"
os.mkdir(own)
watch(own, 2)
with open(f"{own}/picture", "w") as picture: picture.write("pixels")
print(os.read(events, 4096)[16:].rstrip(b"\0").decode())
os.remove(f"{own}/picture"), os.rmdir(own)
END
watch_all='python3 watcher.py /tmp files/.hot files/plain files/log link'
for script in "need -t second $watch_all" "need -t second true; $watch_all"; do
	run "$script" '--place here'
	expect 0 "$(either ENOSPC watched) ENOENT picture"
	control || grep -q 'may not watch .* by inotify.*poll' job.err || fail "$seen"
done
run "$watch_all" '--place here'
expect 0 'watched ENOENT picture'
# A toolkit's watch of its settings is refused where it could fail the job later.
run 'python3 watcher.py files/.hot'
expect 0 "$(either 'ENOSPC watched' watched) ENOENT picture"

cat >wait.py <<'END'
import ctypes, os, select, sys
libc, in_modify = ctypes.CDLL(None), 2
events = libc.inotify_init1(os.O_CLOEXEC)
assert libc.inotify_add_watch(events, b"files/log", in_modify) > 0
os.system(sys.argv[1])
print("heard" if select.select([events], [], [], 1)[0] else "nothing", flush=True)
os.close(events)
sys.exit(os.system(sys.argv[2]) != 0 if sys.argv[2:] else 0)
END
run 'python3 wait.py "echo line >>files/log" "need -t second true"' '--place here'
expect 0 heard
fails_aloud() {
	run "python3 wait.py '$1'" '--place here'
	if control; then expect 0 heard; else [ "$status" = 1 ] && grep -q 'inotify, which cannot report' job.err || fail "$1: $seen"; fi
}
fails_aloud 'need -t second sh -c "echo line >>files/log"'
start keeper on 2 vp run --place here -c 'exec 3>>files/log; echo kept; sleep 99'
await said keeper kept
fails_aloud 'echo line >>files/log'
fails_aloud "$(either vsh sh) -c \"echo line >>files/log\""

cat >follow <<'END'
#!/bin/bash
(sleep 1; echo last >>files/log) &
grep -m 1 last < <(tail -f --pid $$ files/log)
END
chmod +x follow
run 'exec 3>>files/log; need -t second ./follow 3>&-'
expect 0 last
