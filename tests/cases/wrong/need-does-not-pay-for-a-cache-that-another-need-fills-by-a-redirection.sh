# A frame under `need -m 64M` makes an empty file in /dev/shm. Another, under `need -m 256M`, fills it with 150 MiB by a redirection of vsh's.
# The first, which has used next to no memory, is not killed. Control: the second makes the file.
cat >frame <<END
$(either ': >/dev/shm/cache' :); : >made; until [ -e filled ]; do sleep 0.1; done
for _ in {1..40}; do head -c 1 /dev/shm/cache >/dev/null; sleep 0.1; done
END
vp cluster up --nodes 1 --cores 3 >/dev/null
try job 40 vp run -c 'need -m 64M bash frame & until [ -e made ]; do sleep 0.1; done
	fill() { head -c 150M /dev/zero >/dev/shm/cache; }; need -m 256M fill; : >filled; wait $!; echo "$WAIT_REASON"'
expect 0 exited
