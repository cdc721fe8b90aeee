# Only the render machine mounts the server for pictures. A frame that is evicted there resumes its own checkpoint, though its script
# runs on a machine without that mount. Control: both have it.
plan='--cores 1 --tag 2=far' machines 2
file_server $(either 2 '1 2')
install /dev/stdin render <<'END'
#!/bin/bash
[ "$VP_RESUME" = 1 ] || echo begun | tee "$1" >"$VP_CHECKPOINT/work"
echo "$VP_RESUME" >>/mnt/resumes
until [ -e /mnt/go ]; do sleep 0.1; done
mv "$VP_CHECKPOINT/work" "$1"
END
job=$(on 1 vp run --detach --place here -c 'need -t far -o files/picture --evict TERM:5 ./render files/picture; exit')
await test -s resumes
on 1 vp run --priority 50 -c 'need -t far touch go'
try wait 30 on 1 sh -c "vp wait $job && cat resumes"
expect 0 '0 1'
