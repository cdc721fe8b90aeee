# With no cgroup, a frame under `need -m 64M` whose commands copy 300 MiB to /dev/shm is killed for memory. One that only makes a file which
# another frame then fills, and reads it, is not. Control: the first frame removes each part.
cat >copier <<END
for part in {1..30}; do head -c 10M /dev/zero >/dev/shm/part\$part; $(either : 'rm /dev/shm/part$part'); done
for _ in {1..$(either 200 1)}; do sleep 0.1; done
END
echo ': >/dev/shm/cache; : >made; until [ -e filled ]; do sleep 0.1; done; for _ in {1..20}; do cat /dev/shm/cache >/dev/null; sleep 0.1; done' >reader
echo 'until [ -e made ]; do sleep 0.1; done; head -c 150M /dev/zero >/dev/shm/cache; : >filled' >filler
vp cluster up --nodes 1 --cores 3 >/dev/null
try job 40 vp run -c 'need -m 64M bash copier & c=$!; need -m 64M bash reader & r=$!; need -m 256M bash filler
	wait $c; echo "$WAIT_REASON"; wait $r; echo "$WAIT_REASON"'
expect 0 "$(either 'killed for memory' exited) exited"
