# The client's output is on a mount that the frame's machine reaches through a link, and that stalls there for up to 5 s. The frame still
# finds that its stdout is that file. Control: no mount stalls.
machines 3
file_server 1 2
mkdir own
for n in 1 2; do on $n mount -t tmpfs tmpfs own; done
on 1 sh -c 'mkdir own/shots && mount --bind files own/shots'
on 2 ln -s /mnt/files own/shots
cat >frame.py <<'END'
import os
output = os.fstat(1)
os.mkdir("asked")
print(all(os.path.samestat(output, other) for other in (os.stat("own/shots/log"), os.fstat(os.open("files/log", os.O_RDONLY)), os.fstat(1))))
END
start job on 1 sh -c 'exec vp run --place here -c "migrate 2; : >ready; until [ -e go ]; do sleep 0.05; done; python3 frame.py" >own/shots/log'
await test -e ready
trigger signal STOP view2
touch go
within 5 test -e asked || true
signal CONT view2
finish job 30
output=$(cat server/log)
seen+=", and the log gave: $output"
expect 0 True
