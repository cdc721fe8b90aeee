# Only eight subreapers can be nested. A ninth below them gets an error, and a ninth above them fails the job. Both are explained.
cluster 1
cat >nest.py <<'END'
import ctypes, os, sys
def subreap():
    return ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)  # PR_SET_CHILD_SUBREAPER
(nested, tell), (over, end) = os.pipe(), os.pipe()
if os.fork():
    os.read(nested, 1)
    if sys.argv[1] == "above":
        subreap()
    os.write(end, b".")
    sys.exit(os.wait()[1])
for _ in range(8):
    assert subreap() == 0
    if os.fork():
        sys.exit(os.wait()[1])
if sys.argv[1] == "below":
    print(subreap())
os.write(tell, b".")
os.read(over, 1)
END
try below 20 vp run python3 nest.py below
expect 0 -1
grep -q 'subreapers.*can be nested' below.err || fail "$seen"
try above 20 vp run python3 nest.py above
expect 1 ""
grep -q 'subreapers.*can be nested' above.err || fail "$seen"
