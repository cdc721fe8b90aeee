# Two programs that each keep a file open in /dev/shm, on different machines, pass a line through a FIFO on the file server, or the
# job fails. Control: both are on one machine.
machines 2
file_server 1 2
cat >end <<'END'
#!/usr/bin/python3
import sys, tempfile
with tempfile.NamedTemporaryFile(dir="/dev/shm"), open("files/line", sys.argv[1]) as line:
    print("hello", file=line) if sys.argv[1] == "w" else print(line.read(), end="")
END
chmod +x end
mkfifo server/line
try shot 8 on 1 vp run --place here -c "(migrate $(either 2 1); exec ./end w) & ./end r; wait"
expect_or_failure hello 'could not go to its other end of the FIFO'
