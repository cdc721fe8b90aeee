# A frame executes a removed program as /dev/fd/3. -i cannot name that, so `vp resume` renders it with the new one.
cluster 1
install /dev/stdin shot <<'END'
#!/bin/bash
cp "$(cat tool)" program
exec 3<program
rm program
need -o picture sh -c '/dev/fd/3 a/b >picture'
END
submit() { vp run --detach --retry 0 ./shot; }
echo /usr/bin/dirname >tool
job=$(submit)
try first 10 vp wait "$job"
pictures=$(cat picture)
echo /usr/bin/basename >tool
if control; then job=$(submit); else vp resume "$job"; fi
try shot 10 vp wait "$job"
output="$pictures $(cat picture)" seen+=", and the pictures were '$output'"
expect 0 'a b'
