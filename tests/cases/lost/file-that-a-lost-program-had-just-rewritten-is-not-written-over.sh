# A real program rewrites the start of a file through a descriptor that it shares, and its node dies at once. The script's next write through
# that descriptor comes after the program's bytes, or fails. Control: the node lives.
echo aaaabbbbcccc >data
cluster 6
cat >rewrite.py <<'END'
import os, time
open("begun", "w")
while not os.path.exists("ready"): time.sleep(0.05)
os.write(3, b"1111")
time.sleep(60)
END
cat >shot.sh <<'END'
migrate 4; exec 3<>data
python3 rewrite.py &
until [ -e begun ]; do sleep 0.1; done
migrate 1; : >moved
until [ -e go ]; do sleep 0.1; done
printf 2222 >&3 || exit
kill $! 2>/dev/null || :
END
start job env VP_NODE=1 vp run --place here shot.sh
await test -e moved
trigger kill -STOP "$(vp cluster status --json | jq '.[] | select(.node == 4).pid')"
touch ready
await grep -q 1111 data
trigger vp cluster kill 4
touch go
finish job 30
[[ $status = 0 && $(<data) = 11112222cccc ]] || { ! control && [[ $status != @(0|none) && $(<data) = 1111bbbbcccc ]]; } ||
	fail "the file has $(<data); $seen"
