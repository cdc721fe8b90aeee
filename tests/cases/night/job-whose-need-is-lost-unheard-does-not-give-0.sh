# A script leaves a frame running, and ends. A drain's deadline or a node's failure then ends the frame. The job fails, or with a retry
# left is run again, also in the foreground. Control: the script handles the loss, and has --allow-loss.
vp cluster up --nodes 5 --cores 4 --tag 5=far --transient 5 >/dev/null
install /dev/stdin render <<'END'
#!/bin/sh
: >"begun.$1"
[ -e go ] || exec sleep 100
echo rendered
END
for loss in 'drain --deadline 2' 'cluster kill'; do
	rm -f go begun.*
	for retries in 0 1; do
		start job$retries vp run $(either "" --allow-loss) --retry $retries -c "need -t far ./render $retries & $(either : 'wait $! || echo handled')"
		await test -e begun.$retries
	done
	sleep 1
	touch go
	eval "vp $loss 5" >/dev/null
	finish job0 30
	expect "$(either 1 0)" "$(either '' handled)"
	if [ "$loss" = 'cluster kill' ]; then vp cluster restart 5; else vp undrain 5; fi >/dev/null
	finish job1 30
	expect 0 "$(either rendered handled)"
done
