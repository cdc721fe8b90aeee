# A user keeps renders in a new folder that has the name of an ended job's TMPDIR. They stay when that job's node dies, while the
# TMPDIR of a job that ends afterwards is removed.
mkdir -m 1777 scratch
vp cluster up --nodes 5 --scratch /mnt/scratch >/dev/null
old=$(VP_NODE=5 victim vp run -c 'echo $TMPDIR')
await test ! -e "$old"
victim sh -ec "mkdir -m 700 $old; echo pixels >$old/render"
job=$(VP_NODE=5 victim vp run --detach --output later -c 'migrate 1; : >$TMPDIR/part; echo $TMPDIR; until [ -e go ]; do sleep 0.1; done')
await test -s later
export VP_NODE=1
trigger vp cluster kill 5
trigger await eval 'vp nodes --json | jq -e ".[4].state == \"down\"" >/dev/null'
touch go
vp wait "$job"
within 20 test ! -e "$(cat later)" || fail "the TMPDIR of the later job was not removed"
sleep 1
[ -e "$old/render" ] || fail "the renders were deleted"
[ "$(ls -A scratch)" = "${old##*/}" ] || fail "something else was left: $(ls -A scratch | xargs)"
