# Each machine has its own copy of a tree of many small folders, which frames read whole. In one copy, one file is old, missing or left over.
# No frame sees that, even if the old file has the new one's size and time. Control: the copies are alike.
plan='--cores 1' machines 2
for n in $(seq 10 39); do install -Dm644 /dev/stdin "tools/$n/lib/part" <<<new; done
for n in 1 2; do on $n sh -ec 'mount -t tmpfs tmpfs /opt; cp -a tools /opt'; done
for change in 'echo old >part' 'rm part' 'cp -a part other' 'echo old >part; touch -r /mnt/tools/38/lib/part part'; do
	on 2 sh -ec 'rm -r /opt/tools; cp -a tools /opt'
	trigger on 2 env -C /opt/tools/38/lib sh -c "$change"
	try job 30 on 1 vp run --place here -c 'migrate 2; bash -c "cat /opt/tools/*/lib/*" | uniq -c | xargs'
	expect 0 '30 new'
done
