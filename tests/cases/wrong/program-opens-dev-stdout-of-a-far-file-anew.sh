# A program that opens /dev/stdout, which is a file, gets an offset of its own, also on another node than the file's.
# Control: plain Linux.
cat >write.py <<'END'
import os
os.write(1, b"first")
os.write(os.open("/dev/stdout", os.O_WRONLY), b"F")
END
cluster 2
export VP_NODE=1
try job 20 $(either 'vp run --place here' dash) -c "{ ($(either 'migrate 2' :); python3 write.py); echo; } >log; cat log"
expect 0 First
