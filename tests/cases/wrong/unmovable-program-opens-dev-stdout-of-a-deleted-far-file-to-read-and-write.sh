# A program that cannot move has a deleted file of another node's as its stdout, for writing only. It opens /dev/stdout for reading too,
# and gets an offset of its own. Control: plain Linux.
cat >write.py <<'END'
import os, socket
kept = socket.socket()
os.remove("log")
os.write(1, b"first")
os.write(os.open("/dev/stdout", os.O_RDWR), b"F")
END
cluster 2
export VP_NODE=1
try job 20 $(either 'vp run --place here' dash) -c "exec 3>log 4<log; ($(either 'migrate 2' :); python3 write.py >&3 4<&-); cat <&4"
expect 0 First
