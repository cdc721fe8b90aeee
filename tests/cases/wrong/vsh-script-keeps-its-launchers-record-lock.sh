# A launcher takes a record lock and executes a script for vsh. The script runs to its end, and is not refused.
cluster 1
install /dev/stdin launch <<END
#!/usr/bin/python3
import fcntl, os
lock = os.open("lock", os.O_RDWR | os.O_CREAT)
$(either 'fcntl.lockf(lock, fcntl.LOCK_EX)' '')
os.set_inheritable(lock, True)
os.execv("./shot", ["./shot"])
END
printf '#!/usr/bin/env vsh\nfor frame in 1 2; do /bin/echo rendered & done\nwait\n' | install /dev/stdin shot
try shot 15 vp run ./launch
expect 0 'rendered rendered'
