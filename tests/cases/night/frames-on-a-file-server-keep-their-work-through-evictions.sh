# Two frames write their pictures as they go, through a mount that caches, on another machine than their script's. A rush job parks one and
# evicts the other, twice. Nobody else has written their outputs, so neither begins afresh. Control: there is no rush job.
plan='--cores 2 --tag 3=far' machines 3
file_server 1 2 3
install /dev/stdin render <<'END'
#!/bin/bash
[ "$VP_RESUME" = 1 ] || echo "$1" >>afresh
: >"$VP_CHECKPOINT/work"
exec 3>"files/$1"
until [ -e go ]; do
	echo line >&3
	: >"$1.runs"
	sleep 0.05
done
END
job=$(on 1 vp run --detach --place here --retry 1 -c 'need -t far --evict park -o files/parked ./render parked &
	need -t far --evict TERM:5 -o files/evicted ./render evicted & wait')
for _ in 1 2; do
	await test -e parked.runs -a -e evicted.runs
	trigger on 1 vp run --priority 50 -c 'need -t far -c 2 rm parked.runs evicted.runs'
done
touch go
try wait 30 on 1 sh -c "vp wait $job && sort afresh"
expect 0 'evicted parked'
