# Whoever takes a lock sees what its last holder changed, in other files too. `flock 9` takes it for its parent.
on_nfs 'missed nothing' sh bash <<'EOF'
prepare
need -t second bash -c 'exec 9>lock; flock 9; trap "./changes change; flock -u 9; exec sleep 200" USR1; echo $$; while sleep 0.1; do :; done' |
	{ read -r holder; exec 9>lock; glance; kill -USR1 "$holder"; flock 9; look; kill "$holder"; }
EOF

on_nfs 'False True tile' <<'EOF'
#!/usr/bin/python3 -S
import fcntl, os, subprocess
holder = subprocess.Popen(["need", "-t", "second", "python3", "-Suc", """
import fcntl, os
lock = open("lock", "w")
fcntl.lockf(lock, fcntl.LOCK_EX)
print()
input()
os.write(os.open("picture", os.O_WRONLY | os.O_CREAT), b"tile")
fcntl.lockf(lock, fcntl.LOCK_UN)
input()"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
holder.stdout.readline()
lock = open("lock", "r+")
print(os.path.exists("picture"))
holder.stdin.write(b"\n")
fcntl.lockf(lock, fcntl.LOCK_EX)
print(os.path.exists("picture"), open("picture").read())
holder.communicate(b"\n")
EOF
