# A server listens on a socket on the file server. Another job's caller on another machine reaches it. One that cannot go there is not told
# "connection refused", for which it would remove the socket. It is told that once the server has ended. Control: all are on one machine.
machines 2
file_server 1 2
cat >end <<'END'
#!/usr/bin/python3
import errno, os, socket, sys, time
end = socket.socket(socket.AF_UNIX)
if sys.argv[1] == "serve":
    end.bind("files/socket"), end.listen(), print("ready", flush=True)
    while not os.path.exists("over"): time.sleep(0.05)
else:
    tie = sys.argv[1] == "tied" and socket.create_server(("", 0))
    print(errno.errorcode.get(end.connect_ex("files/socket"), "connected"))
END
chmod +x end
start server on 1 vp run --place here ./end serve
await said server ready
call() { try caller 20 on "$(either 2 1)" vp run --place here ./end "$1"; }
call free
expect 0 connected
call tied
expect 0 "$(either EHOSTUNREACH connected)"
trigger grep -q 'could not connect to /mnt/files/socket' caller.err
touch over
finish server 20
call free
expect 0 ECONNREFUSED
