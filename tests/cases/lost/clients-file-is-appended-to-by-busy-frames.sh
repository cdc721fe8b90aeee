# `vp run shot >>log` is typed on the file server itself. Programs on two machines append to the log by its name while others print, all at
# once. One write is long, and one is made under a lock. No line is lost or torn, and a program finds its offset at the end.
# Control: the client reaches the log as the farm does.
machines 3
file_server 1 2 3
cat >frame.py <<'END'
import fcntl, os, sys
name, how = sys.argv[1:]
log = os.open("files/log", os.O_WRONLY | os.O_APPEND) if how == "noted" else 1
for i in range(100):
    os.write(log, f"{name} {how} {i}\n".encode())
    assert how != "noted" or os.lseek(log, 0, os.SEEK_CUR) > i * 10
if how == "noted":
    assert os.write(log, b"x" * 300000 + b"\n") == 300001
    os.pwrite(log, f"{name} {how} 100\n".encode(), 0)
    fcntl.flock(log, fcntl.LOCK_EX)
    os.write(log, f"{name} {how} 101\n".encode())
END
cat >shot <<'END'
for node in 2 3; do
	for how in noted printed; do (migrate $node; exec python3 frame.py $node $how) & done
	(migrate $node; for i in $(seq 50); do echo "$node echoed $i" >>files/log; done) &
done
wait
END
try shot 60 on 1 sh -c "vp run --place here shot >>$(either server files)/log"
output="$(sort -u server/log | grep -acxE '[23] (noted|printed|echoed) [0-9]+') $(wc -l <server/log) $(awk 'length == 300000' server/log | wc -l)"
seen+=", and the log gave: $output"
expect 0 "504 506 2"
