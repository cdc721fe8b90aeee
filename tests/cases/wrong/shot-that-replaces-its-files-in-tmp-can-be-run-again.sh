# Frames that put their pictures in /tmp by mv or cp, or after rm -f, replace those of the last run, also if they cannot move.
machines 3
use_farms_tmp
cat >frame <<'END'
#!/bin/bash -e
echo $2 >/tmp/draft.$1
mv /tmp/draft.$1 /tmp/moved.$1
cp /tmp/moved.$1 /tmp/copied.$1
rm -f /tmp/cleared.$1 /tmp/failed.$1
echo $2 >>/tmp/cleared.$1
sleep 0.3
END
chmod +x frame
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
for run in 1 2 3; do
	need=$( ((run != 3)) || either "need -c $cores" "")
	on 1 touch /tmp/failed.{1,2,3}
	try shot 30 on 1 $(either "vp run" dash) -c "for n in 1 2 3; do $need ./frame \$n $run & done; wait; cat /tmp/*ed.? | uniq -c | xargs; ls /tmp | wc -l"
	expect 0 "9 $run 9"
done
