# Every machine has the link `shows`, on its own disk, to the shared folder. Machine 1 serves that folder from the same disk, and runs
# the script. A frame that is evicted on machine 2 resumes, since its scene is unchanged. Control: the scene is named without the link.
plan='--cores 1 --tag 2=far' machines 2
file_server 2
on 1 mount --bind server files
ln -s files shows
echo scene >server/scene
install /dev/stdin render <<'END'
#!/bin/bash
[ "$VP_RESUME" = 1 ] || echo begun >"$1"
echo "$VP_RESUME" >>/mnt/resumes
until [ -e /mnt/go ]; do sleep 0.1; done
END
job=$(on 1 vp run --detach --place here -c "need -t far -i $(either shows files)/scene --evict TERM:5 ./render files/checkpoint; exit")
await test -s resumes
on 1 vp run --priority 50 -c 'need -t far touch go'
try wait 30 on 1 sh -c "vp wait $job && cat resumes"
expect 0 '0 1'
