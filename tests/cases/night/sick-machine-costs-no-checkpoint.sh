# Four frames are cut short, and their next attempts fail. Each resumes once more, even with its last retry, and one that fails twice in a
# row begins afresh. A failure, a cut and a failure are not two in a row. Control: the second attempts succeed.
vp cluster up --nodes 1 --cores 4 >/dev/null
cat >frame <<END
#!/bin/sh
printf \$VP_RESUME >>\$1.resumes
[ \$VP_ATTEMPT != 1 ] || { echo part | tee \$1.out >"\$VP_CHECKPOINT/work"; exec sleep 600; }
echo whole >\$1.out
$(either : 'exit 0')
case \$1:\$VP_ATTEMPT in
cut:3) : >cut.again; exec sleep 600 ;;
*:2 | bad:3 | cut:4) exit 1 ;;
esac
END
chmod +x frame
job=$(vp run --detach --retry 0 -c 'for f in sick:2 bad:2 cut:2 last:1; do
	need --retry ${f#*:} --on fail -o ${f%:*}.out ./frame ${f%:*} &
done; wait')
await eval '[ "$(cat sick.out bad.out cut.out last.out 2>/dev/null | wc -l)" = 4 ]'
running() { vp frames "$job" --state running --json | jq '.[].pid'; }
await eval '[ "$(running | wc -l)" = 4 ]'
for pid in $(running); do vp requeue "$pid"; done
trigger await test -e cut.again
trigger await eval 'vp requeue "$(vp frames "$job" --state running --json | jq "map(select(.command | test(\"cut\")))[0].pid")"'
vp wait "$job"
seen=$(paste -d ' ' {sick,bad,cut,last}.resumes)
[ "$seen" = "$(either '011 0110 01111 011' '01 01 01 01')" ] || fail "VP_RESUME was $seen"
