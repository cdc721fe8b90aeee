# Frames on healthy machines each open one log, append a line and close it, again and again. The frame that opened it first is lost with its node,
# which stalls for half a second first. The file outlives that node: every line of the other frames is there once.
machines 6
first=$(plain_worker)
cat >frame <<'END'
#!/bin/bash
n=0
until [ -e enough ]; do echo "frame $1 $((++n))" >>log; [ $n != 20 ] || : >ready$1; done
echo $n >count$1
END
chmod +x frame
cat >shot.sh <<END
( migrate $first; exec ./frame 0 ) &
until [ -e ready0 ]; do sleep 0.05; done
for k in \$(seq 24); do ( migrate \$((k % 2 + 1)); exec ./frame \$k ) & done
wait
END
start job on 1 vp run --place here shot.sh
for k in $(seq 24); do await test -e ready$k; done
daemon=$(on "$first" vp cluster status --json | jq ".[] | select(.node == $first).pid")
trigger kill -STOP "$daemon"
sleep 0.5
trigger kill -KILL "$daemon"
sleep 4
touch enough
finish job 30
for k in $(seq 24); do
	[ "$(grep "^frame $k " log | cut -d' ' -f3)" = "$(seq "$(cat count$k)")" ] || fail "the log has $(grep -c "^frame $k " log) of frame $k's $(cat count$k) lines; $seen"
done
