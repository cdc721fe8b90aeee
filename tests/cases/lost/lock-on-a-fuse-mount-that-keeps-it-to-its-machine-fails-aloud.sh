# A declared FUSE mount's program takes locks, and keeps them to its own machine. Frames on two machines lock one file at once. No two are
# inside together: each call fails, and so does the job. Nothing is left on the server. Control: the program passes its locks on.
machines 3
locking=$(either own_locks '') file_server 1 2
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, sys, time
with open("files/lock", "w") as lock:
    try: getattr(fcntl, sys.argv[1])(lock, fcntl.LOCK_EX)
    except OSError: sys.exit(print("refused"))
    os.mkdir("inside"); time.sleep(0.5); os.rmdir("inside")
    print("alone")
END
chmod +x frame
for call in flock lockf; do
	try shot 20 on 1 vp run --place here -c "./frame $call & (migrate 2; ./frame $call); wait"
	expect "$(either 1 0)" "$(either 'refused refused' 'alone alone')"
	[ "$(ls -A server)" = lock ] || fail "the server has $(ls -A server)"
done
