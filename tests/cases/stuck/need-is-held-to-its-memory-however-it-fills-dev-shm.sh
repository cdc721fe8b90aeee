# A frame under `need -m 64M` puts 150 MiB in /dev/shm: in a temporary file, under a name that it then changes, by appending, or by a redirection of vsh's.
# Each is killed for memory. Control: each opens its file only for writing.
cat >render <<'END'
import os, sys, tempfile, time
how = sys.argv[1]
file = tempfile.NamedTemporaryFile(dir="/dev/shm") if how == "temporary" else open("/dev/shm/part", "ab" if how == "append" else "wb")
if how == "rename": os.rename("/dev/shm/part", "/dev/shm/whole")
for _ in range(150): file.write(b"x" * (1 << 20))
for _ in range(40): time.sleep(0.1)
END
vp cluster up --nodes 1 --cores 3 >/dev/null
try job 60 vp run -c 'fill() { head -c 150M /dev/zero >/dev/shm/part; sleep 4; }
	for how; do
		if [ $how = vsh ]; then need -m 64M fill & else need -m 64M python3 render $how & fi
		wait $!; [ "$WAIT_REASON" = "killed for memory" ] || echo $how; rm -f /dev/shm/part /dev/shm/whole
	done' vsh $(either 'temporary rename append vsh' plain)
expect 0 ""
