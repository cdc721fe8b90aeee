# A shot runs a server on localhost, and so uses `--place here`. The operator drains its node with --wait, which waits for the server.
# The shot's next command still reaches it. Control: there is no drain.
machines 4
cat >server.py <<'END'
import socket
server = socket.create_server(("127.0.0.1", 7777))
open("begun", "w").close()
server.settimeout(8)
server.accept()[0].send(b"picture\n")
END
start shot on 4 vp run --place here -c 'python3 server.py & until [ -e begun ]; do sleep 0.1; done
	sleep 3; bash -c "cat </dev/tcp/127.0.0.1/7777"; wait'
await test -e begun
trigger start drain on 1 vp drain --wait 4
finish shot 20
expect 0 picture
