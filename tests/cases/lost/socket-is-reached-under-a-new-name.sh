# A server binds its socket under one name and publishes it under another, as ssh does. A caller on another machine reaches it, and is told
# "connection refused" once it has been closed. Control: one machine.
machines 2
file_server 1 2
cat >end <<'END'
#!/usr/bin/python3
import errno, os, socket, sys, time
def await_file(name):
    while not os.path.exists(name): time.sleep(0.05)
end = socket.socket(socket.AF_UNIX)
if sys.argv[1] == "serve":
    end.bind("files/draft"), end.listen(), os.rename("files/draft", "files/socket"), print("ready", flush=True)
    await_file("close"), end.close(), print("closed", flush=True), await_file("over")
else:
    print(errno.errorcode.get(end.connect_ex("files/socket"), "connected"))
END
chmod +x end
start server on 1 vp run --place here ./end serve
await said server ready
call() { try caller 20 on "$(either 2 1)" vp run --place here ./end call; }
call
expect 0 connected
touch close
await said server closed
call
expect 0 ECONNREFUSED
touch over
finish server 20
