# A script opens its output folder, and each frame writes its picture through that descriptor. Nobody locks it. The frames hold
# a socket, as for a licence. Every picture is written, wherever its frame began. Control: they hold no socket.
machines 4
mkdir out
install /dev/stdin frame <<END
#!/usr/bin/python3
import os, socket, sys, time
licence = $(either 'socket.socket()' None)
time.sleep(1)
os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY, dir_fd=9)
END
try shot 20 on 1 vp run bash -c 'exec 9<out; for n in 1 2 3 4; do ./frame $n & done; wait; ls out'
expect 0 "1 2 3 4"
