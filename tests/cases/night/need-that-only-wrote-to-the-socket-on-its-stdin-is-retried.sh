# A worker reports its progress on the socket pair on its stdin, reads nothing, and fails. It is tried again.
cluster 1
cat >shot.py <<END
import socket, subprocess, sys
ours, theirs = socket.socketpair()
worker = 'echo begun $(either '>&0' '>/dev/null'); [ "\$VP_ATTEMPT" = 2 ] && echo rendered'
sys.exit(subprocess.call(["need", "--retry", "1", "--on", "fail", "sh", "-c", worker], stdin=theirs))
END
try shot 15 vp run python3 shot.py
expect 0 rendered
