# Machines are reclaimed from under three frames. One answers by saving half a picture and exiting with 0, and is not taken for
# finished, neither in that attempt of the job nor in the next. Two are parked: one goes on elsewhere, and one starts afresh, since its
# open scene has been rewritten on the server. Then an input is changed and an output removed, and just those frames run again.
folder /v4
install /dev/stdin frame <<'EOF'
#!/bin/bash
trap 'echo half | tee $1.out >"$VP_CHECKPOINT/half"; exit 0' USR1
exec 3<$1.scene
read -r first <&3
echo $1:$VP_RESUME >>begun
until [ -e go ]; do sleep 2 3<&-; done
read -r second <&3
echo $first$second >$1.out
EOF
cat >shot <<'EOF'
while read -r name how; do
	need -t far --evict $how -i $name.map -o $name.out ./frame $name &
	all="$all $!"
done <$1
for each in $all; do wait $each || exit; done
EOF
printf '%s\n' 'signalled USR1:20' 'parked park' 'rewritten park' >three
echo 'killed USR1:20' >one
for name in signalled parked rewritten killed; do printf 'old\nold\n' >$name.scene && touch $name.map; done
begun() { sort begun | xargs && rm begun; }
trap 'for n in 2 3 4; do on 1 vp undrain $n; done' EXIT
on 1 vp drain 4
job=$(ann vp run --detach --retry 1 shot three)
other=$(ann vp run --detach --retry 1 shot one)
await eval '[ "$(grep -sc . begun)" = 4 ]'
check 'the first runs' 'killed:0 parked:0 rewritten:0 signalled:0' "$(begun)"
on 1 vp drain --deadline 30 2 &
on 1 vp drain --deadline 30 3
wait $!
check 'parked frames' 2 "$(ann vp ps --json | jq 'map(select((.why // "" | test("parked")) and (.command | test("frame")))) | length')"
check 'what the others saved' 'half half' "$(cat signalled.out killed.out | xargs)"
ann vp kill --job "$other"
ann vp wait "$other"
printf 'NEW\nNEW\n' 1<>rewritten.scene
touch go
on 1 vp undrain 4
check 'the shot' '0: ' "$(outcome ann timeout 200 vp wait "$job")"
check 'the resumed shot' '0: ' "$(outcome ann timeout 200 vp wait "$(ann vp resume "$other")")"
check 'the second runs' 'killed:1 rewritten:0 signalled:1' "$(begun)"
check 'the pictures' 'oldold oldold NEWNEW oldold' "$(cat {killed,parked,rewritten,signalled}.out | xargs)"

echo more >parked.map
rm signalled.out
check 'the next attempt' '0: ' "$(outcome ann timeout 200 vp wait "$(ann vp resume "$job")")"
check 'its runs' 'parked:0 signalled:0' "$(begun)"
