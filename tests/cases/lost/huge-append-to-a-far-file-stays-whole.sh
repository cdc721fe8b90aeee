# Two workers on other nodes share the script's `>>results`. One appends 20 MB with one write, and the other's lines do
# not come in the middle of it.
cat >huge.py <<'EOF'
import os, time
while os.path.getsize("results") == 0:
    time.sleep(0.05)
os.write(1, b"x" * 20_000_000 + b"\n")
open("over", "w")
EOF
cat >shot.sh <<'EOF'
go() { ! command -v migrate >/dev/null || migrate "$1"; }
exec >>results
{ go 2; python3 huge.py; } &
{ go 3; until [ -e over ]; do echo line; sleep 0.002; done; } &
wait
EOF
cluster 3
try job 40 env VP_NODE=1 $(either 'vp run --place here' dash) shot.sh
expect 0 ""
torn=$(grep -c xline results || true)
[ "$torn" = 0 ] || fail "status 0, but the record is torn in $torn places"
