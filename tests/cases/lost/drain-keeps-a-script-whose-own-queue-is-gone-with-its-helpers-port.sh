# A shot has made a message queue on its machine, which has been removed and ties it no longer. Its helper's server on localhost still keeps
# it there through a drain, and once that has ended the node is emptied under the running job. Control: there is no drain.
machines 4
cat >server.py <<'END'
import socket
server = socket.create_server(("127.0.0.1", 7777))
open("begun", "w").close()
server.accept()[0].send(b"picture\n")
END
start shot on 4 vp run --place here -c 'python3 server.py & ipcmk -Q >/dev/null; touch noted; until [ -e go ]; do sleep 0.1; done
	bash -c "cat </dev/tcp/127.0.0.1/7777"; wait; until [ -e drained ]; do sleep 0.1; done'
await test -e begun -a -e noted
on 4 ipcrm --all=msg
trigger start drain on 1 vp drain --wait 4
trigger await grep -q 7777 drain.err
touch go
within 10 said shot picture || fail "the shot did not reach its server: $(cat shot.err)"
trigger finish drain 15
trigger expect 0 ""
touch drained
finish shot 10
expect 0 picture
