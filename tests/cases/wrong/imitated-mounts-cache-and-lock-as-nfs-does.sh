# The cases that use `file_server` show something only if its mounts go stale, and come right again, as NFS's do. This needs no vproc.
ip link add name switch up type bridge
for n in 1 2 3; do machine $n; done
caching='' locking='' file_server 1 2 3
cp lib/changes server
at() { on "$1" env -C files "${@:2}"; }

at 1 ./changes prepare
at 1 ./changes glance
at 2 ./changes change
try stale 10 at 1 ./changes look
expect 0 'missed created removed grown saved renamed linked target'
at 1 stat --cached=never created removed grown/x saved renamed linked target >/dev/null
try refreshed 10 at 1 ./changes look
expect 0 'missed nothing'

cat >count.py <<'END'
import fcntl, os, sys
counter, log = os.open("counter", os.O_RDWR), os.open("log", os.O_WRONLY | os.O_APPEND)
lock = getattr(fcntl, sys.argv[1])
for _ in range(50):
    lock(counter, fcntl.LOCK_EX)
    os.pwrite(counter, b"%d" % (int(os.pread(counter, 9, 0)) + 1), 0)
    with open("reopened", "a") as file:
        print(file=file)
    lock(counter, fcntl.LOCK_UN)
    lock(log, fcntl.LOCK_EX)
    os.write(log, b"\n")
    lock(log, fcntl.LOCK_UN)
END
printf 0 >server/counter
touch server/log
for how in 1:flock 2:flock 2:lockf 3:lockf; do start "$how" at "${how%:*}" python3 /mnt/count.py "${how#*:}"; done
for how in 1:flock 2:flock 2:lockf 3:lockf; do finish "$how" 30 && expect 0 ''; done
try sums 10 sh -c 'cd server; echo $(cat counter) $(wc -l <log) $(wc -l <reopened)'
expect 0 '200 200 200'
