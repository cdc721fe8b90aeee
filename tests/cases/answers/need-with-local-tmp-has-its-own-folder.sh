# `need --local-tmp` gives a frame a TMPDIR on its node's disk. The frame cannot be moved, and the folder goes when it ends.
# Control: with no option, TMPDIR is the job's, and the frame moves.
machines 2
# Between its fork and its exec, each sleep would share the offset in a script that bash had open, which refuses a move.
cat >frame <<'END'
#!/bin/bash
exec bash -c 'echo tile >$TMPDIR/tile; echo $$; until [ -e go ]; do sleep 0.1; done; cat $TMPDIR/tile; exit'
END
chmod +x frame
start shot on 1 victim vp run -c "need --retry 1 $(either --local-tmp '') ./frame; ls \$TMPDIR"
await said shot .
pid=$(cat shot.out)
node=$(on 1 vp ps --pid "$pid" --json | jq '.[0].node')
on_disk() { on "$node" find /var/tmp -name tile | wc -l; }
[ "$(on_disk)" = "$(either 1 0)" ] || fail "the node's disk has $(on_disk) tiles"
try move 20 on 1 vp migrate "$pid" $((3 - node))
if control; then expect 0 ""; else [ "$status" = 1 ] && grep -q "TMPDIR is on its node's disk" move.err || fail "$seen"; fi
touch go
finish shot 20
expect 0 "$pid tile$(either '' ' tile')"
[ "$(on_disk)" = 0 ] || fail "the tile is still on the node's disk"
