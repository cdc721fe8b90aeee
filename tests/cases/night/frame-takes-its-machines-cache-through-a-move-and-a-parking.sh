# Each machine has a cache with bytes of its own, which a frame keeps open and mapped, as sssd's clients do. The frame is large enough to be
# copied while it runs. It is moved, and then parked and resumed where the cache has been made anew, and still finds what it first saw there,
# even after it has given those pages up. Control: it stays where it began.
eval "bare_$(declare -f machine)"
machine() {
	bare_machine "$1"
	on "$1" sh -ec 'mount -t tmpfs tmpfs /var/cache; head -c 3000000 /dev/urandom >/var/cache/users'
}
plan='--cores 2 --tag 2-3=big' machines 3
cat >frame.py <<'END'
import mmap, os, time
cache = os.open("/var/cache/users", os.O_RDONLY)
view = mmap.mmap(cache, 0, prot=mmap.PROT_READ)
seen, scene = view[:], os.urandom(1 << 20) * 80
print(os.getpid(), flush=True)
while not os.path.exists("go"):
    time.sleep(0.1)
view.madvise(mmap.MADV_DONTNEED)
print(view[:] == seen, os.pread(cache, 1 << 22, 0) == seen)
END
start shot on 1 vp run -c 'need -t big -m 300M --retry 1 --evict park python3 frame.py'
await said shot .
frame=$(cat shot.out)
row() { on 1 vp ps --json --pid "$frame" | jq -r ".[0].$1"; }
is_parked() { [ "$(row state)" = queued ]; }
if ! control; then
	first=$(row node)
	second=$((5 - first))
	try move 30 on 1 vp migrate "$frame" "$second"
	[ "$status" = 0 ] || fail "$seen"
	on 1 vp drain "$first"
	on "$first" sh -ec 'rm /var/cache/users; head -c 3000000 /dev/urandom >/var/cache/users'
	start drain on 1 vp drain --deadline 12 "$second"
	within 30 is_parked || fail "it was not parked: $(cat shot.err drain.err)"
	on 1 vp undrain "$first"
fi
touch go
finish shot 30
expect 0 "$frame True True"
