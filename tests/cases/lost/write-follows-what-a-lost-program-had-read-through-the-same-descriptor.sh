# A real program reads a file's header through a descriptor that it shares, and leaves a mark that it has. Its node fails. The script's next write
# through that descriptor comes after the header, or fails. It never lands on the header. Control: the node lives.
echo HEADbbbbcccc >data
cluster 6
cat >skip.py <<'END'
import os, time
open("begun", "w")
mark = os.open("header", os.O_WRONLY | os.O_CREAT)
while not os.path.exists("ready"): time.sleep(0.05)
os.write(mark, os.read(3, 4))
time.sleep(60)
END
cat >shot.sh <<'END'
migrate 4; exec 3<>data
python3 skip.py &
until [ -e begun ]; do sleep 0.1; done
migrate 1; : >moved
until [ -s header ]; do sleep 0.1; done
printf 2222 >&3 || exit
kill $! 2>/dev/null || :
END
start job env VP_NODE=1 vp run --place here shot.sh
await test -e moved
sleep 1
trigger kill -STOP "$(vp cluster status --json | jq '.[] | select(.node == 4).pid')"
touch ready
await test -s header
trigger vp cluster kill 4
finish job 30
[[ $status = 0 && $(<data) = HEAD2222cccc ]] || { ! control && [[ $status != @(0|none) && $(<data) = HEADbbbbcccc ]]; } ||
	fail "the file has $(<data); $seen"
