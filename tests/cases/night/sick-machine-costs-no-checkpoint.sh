# Four frames are cut short, and their next attempts fail. One that left its output untouched resumes once more, and begins afresh
# only if it fails again. One that wrote to it begins afresh at once, and so does one with a single retry left.
# Control: the second attempts succeed.
vp cluster up --nodes 1 --cores 4 >/dev/null
cat >frame <<END
#!/bin/sh
printf \$VP_RESUME >>\$1.resumes
[ \$VP_ATTEMPT != 1 ] || { echo part >\$1.out; exec sleep 600; }
$(either : 'exit 0')
case \$1:\$VP_ATTEMPT in
wrote:2) echo junk >>\$1.out; exit 1 ;;
*:2 | bad:3) exit 1 ;;
esac
END
chmod +x frame
job=$(vp run --detach --retry 0 -c 'for f in sick:2 bad:2 wrote:2 last:1; do
	need --retry ${f#*:} --on fail -o ${f%:*}.out ./frame ${f%:*} &
done; wait')
await eval '[ "$(cat sick.out bad.out wrote.out last.out 2>/dev/null | wc -l)" = 4 ]'
running() { vp frames "$job" --state running --json | jq '.[].pid'; }
await eval '[ "$(running | wc -l)" = 4 ]'
for pid in $(running); do vp requeue "$pid"; done
vp wait "$job"
seen=$(paste -d ' ' {sick,bad,wrote,last}.resumes)
[ "$seen" = "$(either '011 0110 010 010' '01 01 01 01')" ] || fail "VP_RESUME was $seen"
