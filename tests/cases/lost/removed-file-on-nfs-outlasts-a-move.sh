# NFS keeps a removed file under a hidden name, until its last close on that machine. So a program that has one stays, and says why, and a
# drain does not take a shell's away. Control: nothing is moved.
# The imitation cannot make /proc show that name, as NFS does, so each holder opens its file again by it.
machines 4
caching='' file_server 1 2 3 4
mkdir server/own
cat >holder <<'END'
#!/usr/bin/python3 -S
import glob, os, tempfile, time
file = tempfile.TemporaryFile(dir="files/own")
file = open(*glob.glob("files/own/.nfs*"), "r+b", 0)
file.write(b"kept")
print(os.getpid(), flush=True)
while not os.path.exists("go"):
    time.sleep(0.05)
print(os.pread(file.fileno(), 9, 0).decode())
END
chmod +x holder
start program on 1 vp run ./holder
start shell on 1 vp run -c 'migrate 4; echo kept >files/list; exec 3<files/list; rm files/list; exec 3<"$(echo files/.nfs*)"
	echo ready; until [ -e go ]; do sleep 0.05; done; cat <&3'
await said program .
await said shell ready
read -r pid <program.out
if ! control; then
	try move 20 on 1 vp migrate "$pid" 2
	[ "$status" = 1 ] && grep -q 'removed file' move.err || fail "$seen"
	start drain on 1 vp drain --wait 4
	within 20 grep -q files/.nfs drain.out drain.err || fail "the drain does not name the file: $(cat drain.out drain.err)"
fi
touch go
finish program 20
expect 0 "$pid kept"
finish shell 20
expect 0 'ready kept'
