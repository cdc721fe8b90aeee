# Frames that cannot leave their machines each append many lines to one log on the file server. All are there, and a file
# that only one frame appends to shows that frame its new size at once.
machines 4
file_server 1 2 3 4
cat >frame <<'END'
: >files/list$1
echo item >>files/list$1
[ -s files/list$1 ] || exit
sleep 0.5
exec 3>>files/log
for n in $(seq 20); do echo builtin $1 $n >>files/log; /bin/echo program $1 $n >>files/log; echo kept $1 $n >&3; done
hostname
END
chmod +x frame
cores=$(on 1 vp nodes --json | jq '.[0].cores')
try shot 40 on 1 $(either "vp run" sh) -c "for n in 1 2 3 4; do $(either "need -c $cores" env) ./frame \$n & done; wait"
lines=$(sort -u server/log | grep -cE '^(builtin|program|kept) . [0-9]+$' || true)
[[ $status = 0 && $lines = 240 ]] || fail "the log has $lines lines of 240; $seen"
control || [ "$(sort -u shot.out | wc -l)" -ge 2 ] || fail "set-up: the frames did not spread; $seen"
