# FIONREAD says how many bytes another node's pipe holds, whether a shell or a real program has written them, and although a
# shell has read a line of it. Control: plain Linux.
cat >count.py <<'END'
import fcntl, os, struct, sys, termios, time
count = lambda: struct.unpack("i", fcntl.ioctl(0, termios.FIONREAD, bytes(4)))[0]
open("begun", "w")
while count() != 10: time.sleep(0.05)
os.read(0, 3)
print(count(), len(sys.stdin.buffer.read(7)), count())
os.remove("begun")
END
cat >script <<'END'
for echo in echo /bin/echo; do
	{ $echo "head
1234"; until [ -e begun ]; do sleep 0.1; done; $echo 5678; while [ -e begun ]; do sleep 0.1; done; } |
		{ read -r line; $1; python3 count.py; }
done
END
trigger cluster 2
export VP_NODE=1
try job 30 $(either 'vp run --place here' dash) ./script "$(either 'migrate 2' :)"
expect 0 "7 7 0 7 7 0"
