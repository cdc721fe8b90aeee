# A transient machine's daemon gets SIGTERM while the farm is full. The frame that allows eviction gets its signal, saves its work
# and exits with 0, which does not count. It may resume elsewhere. One with `--retry 0` is run again too, but afresh, since its
# input has changed. One with neither gets SIGTERM and gives 143, so the job gives 1.
# The script was submitted there, and survives. Control: the same by `vp drain --deadline`.
plan='--cores 1,1,1,3 --transient 4' machines 4
sed -i '1i stop_timeout = 8' /run/farm/198.18.0.4/private/node-4.toml
on 4 vp cluster restart 4 >/dev/null
cat >frame <<'SHOT'
#!/bin/bash
trap 'echo $1 saved >>log; exit 0' USR1
trap 'echo $1 terminated >>log; exit 0' TERM
echo $1 began $(hostname) >>begun
until [ -e go ]; do sleep 0.1; done
echo $1 made ${VP_ATTEMPT-} ${VP_RESUME-} >>log
SHOT
chmod +x frame
cat >shot <<'SHOT'
for filler in 1 2 3; do need ./frame filler & done
until [ "$(cat begun 2>/dev/null | wc -l)" = 3 ]; do sleep 0.1; done
need -i scene --evict USR1:2 ./frame evicted & a=$!
need -i edited --retry 0 ./frame retried & b=$!
need ./frame plain & c=$!
for each in $c $a $b; do wait $each; echo $? >>statuses; done
wait
SHOT
touch scene edited
on 4 vp run --detach shot >job
await eval '[ "$(grep -sc render4 begun)" = 3 ]'
echo more >>edited
if control; then
	try drain 12 on 1 vp drain --deadline 8 4
	expect 0 ''
else
	kill -TERM "$(pgrep -f 'vpd.*node-4.toml' | head -n 1)"
fi
within 12 grep -qs 143 statuses || fail "the plain frame has not given 143: $(cat statuses log)"
touch go
try wait 30 on 1 vp wait "$(cat job)"
seen=$(grep -v filler log | sort | paste -sd,)/$(paste -sd, statuses)/$status
[ "$seen" = 'evicted made 2 1,evicted saved,plain terminated,retried made 2 0,retried terminated/143,0,0/1' ] || fail "$seen"
