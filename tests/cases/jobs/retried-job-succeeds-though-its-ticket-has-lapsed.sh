# An artist runs `vp run --retry 1 shot >frames.list` from a workstation. The script's machine is lost, and the second attempt runs.
# Her ticket lapses meanwhile. A client that is connected then can still see its own job to the end, so the job gives 0. Control: the ticket stays good.
machines 4
machine 9
on 1 victim vp cluster ticket /mnt/ticket >/dev/null
cat >shot <<'END'
need -o 1.exr sh -c 'echo picture >1.exr; echo 1.exr'
[ "$VP_ATTEMPT" != 1 ] || migrate 4
: >"halfway$VP_ATTEMPT"
until [ -e go ]; do sleep 0.1; done
END
start job on 9 env VP_TICKET=/mnt/ticket VP_NODE=1 victim sh -c 'exec env -u XDG_RUNTIME_DIR vp run --retry 1 shot >frames.list'
await test -e halfway1
on 4 vp cluster kill 4
await test -e halfway2
trigger on 1 vp cluster revoke 61102
touch go
finish job 30
expect 0 ''
