# A script locks its log on the file server with flock. Under that lock it appends a line, and so do programs that inherit the
# descriptor, one of them a line of 9 MB. After each, a script on another machine appends one without the lock. All are there, and
# the descriptor is at the log's end. Control: they run on one machine.
machines 3
file_server 1 2 3
cat >long <<'END'
#!/usr/bin/python3
import os
line = b"x" * 9_000_000 + b"\n"
assert os.write(1, line) == len(line) and os.lseek(1, 0, os.SEEK_CUR) == os.fstat(1).st_size > len(line)
END
chmod +x long
cat >shot <<'END'
wait_for() { until [ -e "$1" ]; do sleep 0.02; done; }
(migrate 2; exec 5>>files/log; : >plain0
	for i in 1 2 3; do wait_for locked$i; echo "plain$i" >&5; : >plain$i; done) &
wait_for plain0
migrate "$1"
exec 9>>files/log
flock 9
echo shell >&9; : >locked1; wait_for plain1
env echo program >&9; : >locked2; wait_for plain2
./long >&9 || echo "the long line failed"; : >locked3; wait_for plain3
echo last >&9
END
try shot 60 on 1 vp run --place here shot "$(either 3 2)"
expect 0 ""
lines=$(cut -c1-7 server/log | tr -d '\0' | xargs)
[ "$lines" = "shell plain1 program plain2 xxxxxxx plain3 last" ] && [ "$(stat -c %s server/log)" = 9000041 ] || fail "the log has: $lines"
