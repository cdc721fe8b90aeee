# Frames on three machines open one file for appending, and lock it while they count: some by `flock`, and some by a record
# lock. No count is lost, and no frame has to leave its machine.
machines 3
cat >count.py <<'EOF'
import fcntl, socket, sys
name, machine = sys.argv[1], socket.gethostname()
for _ in range(10):
    with open(name + ".lock", "a") as lock:
        getattr(fcntl, name)(lock, fcntl.LOCK_EX)
        count = int(open(name).read())
        open(name, "w").write(str(count + 1))
assert socket.gethostname() == machine
EOF
echo 0 | tee flock >lockf
try shot 60 on 1 vp run --place here -c 'for n in $1; do for how in flock lockf; do (migrate $n; exec python3 count.py $how) & all="$all $!"; done; done
	for one in $all; do wait $one || exit; done; echo $(cat flock) $(cat lockf)' shot "$(either '1 2 3' '1 1 1')"
expect 0 "30 30"
