# A frame opens a log for appending, and is moved to another machine. The node that it left dies. The frame then takes an open
# file's record lock (F_OFD_SETLKW) on the log, and appends. Control: nothing fails.
machines 5
set -- $(on 1 vp nodes --json | jq '.[] | select(.role != "coordinator").node')
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, struct, time
log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(log, b"begun\n")
with open("pid", "w") as file: print(os.getpid(), file=file)
while not os.path.exists("go"): time.sleep(0.02)
try:
    os.write(log, b"going on\n")
    fcntl.fcntl(log, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
    os.write(log, b"locked\n")
    print("locked")
except OSError as error: print(error.strerror)
END
chmod +x frame
start shot on "$2" vp run --place here -c "(migrate $1; exec ./frame); :"
await test -s pid
on "$2" vp migrate "$(cat pid)" "$2"
trigger on "$1" vp cluster kill "$1"
touch go
finish shot 30
expect 0 locked
