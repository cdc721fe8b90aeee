# A script removes a large temporary file that its frame on another machine has open, and then only waits. The file's room comes back
# when the frame closes it, seconds later. Nothing of the job outlasts a Ctrl-C while a second such file is still open.
# Control: the frame is on the script's machine.
mkdir -m 1777 scratch
start server nfs-like -o noac scratch
await said server mounted
declared='--exact fuse --exact overlay' machines 2
cat >shot <<'END'
cd "$TMPDIR"
head -c 3M /dev/zero | tee tiles >plates
(migrate "$1"; exec sh -c 'exec 3<tiles 4<plates; : >opened; until [ -e removed ]; do sleep 0.1; done; sleep 3; exec 3<&-; echo closed; exec sleep 999') &
until [ -e opened ]; do sleep 0.1; done
rm tiles plates
ls "$TMPDIR-removed" | wc -l
: >removed
wait
END
start shot on 1 vp run --place here shot "$(either 2 1)"
await said shot closed
one_is_kept() { [ "$(find scratch -path '*-removed/*' | wc -l)" = 1 ]; }
within 20 one_is_kept || fail "the hidden files are $(find scratch -path '*-removed/*' | paste -sd' ')"
has_no_agent() { ! pgrep -x vpd-agent >/dev/null; }
! has_no_agent || fail "set-up: no agent is seen"
signal INT shot
finish shot 20
expect 130 "2 closed"
within 20 has_no_agent || fail "an agent has outlasted its job"
