# "If something cannot move, `vp drain` names it and gives 1." Here that is one frame of each of six jobs, which hold locks and are at work.
# Control: they sleep.
vp cluster up --nodes 4 --cores 8 --tag 4=gpu >/dev/null
cat >render <<END
import time
while True: sum(range(100000)); time.sleep($(either 0.03 1000))
END
for job in 1 2 3 4 5 6; do
	vp run --detach -c "need -t gpu flock lock$job python3 render & wait" >/dev/null
	await test -e lock$job
done
sleep 2
try drain 30 vp drain --timeout 20 4
[ "$status" = 1 ] || fail "$seen"
