# Only the render machines mount the server for pictures. One of them fails, and its frame resumes its checkpoint on the other, though its
# script runs on a machine without that mount. Control: all have it.
plan='--tag 3-4=far' machines 4
file_server $(either '3 4' '1 2 3 4')
mark 3 --tag far /mnt/files
install /dev/stdin render <<'END'
#!/bin/bash
[ "$VP_RESUME" = 1 ] || echo begun | tee "$1" >"$VP_CHECKPOINT/work"
echo "$VP_RESUME" >>/mnt/resumes
until [ -e /mnt/go ]; do sleep 0.1; done
mv "$VP_CHECKPOINT/work" "$1"
END
job=$(on 1 vp run --detach --place here -c 'frame() { whereami >node; ./render files/picture; }; need -t far -o files/picture --retry 1 frame; exit')
await test -s resumes
lost=$(cat node)
on "$lost" vp cluster kill "$lost"
touch go
try wait 30 on 1 sh -c "vp wait $job && cat resumes"
expect 0 '0 1'
