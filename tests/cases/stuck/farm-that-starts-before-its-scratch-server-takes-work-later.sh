# Every daemon starts while the scratch folder is missing. Once it is there they take work, and nobody has restarted them.
# Control: it is there from the start.
machines 3
trigger mv scratch late
for n in 1 2 3; do
	on $n vp cluster restart $n >/dev/null
done
all_say() { on 1 vp nodes --json 2>/dev/null | jq -e "length == 3 and all(.state == \"up\" and (.why | test(\"$1\")))" | grep -q true; }
within 20 all_say "$(either 'takes no work' '^$')" || fail "vp nodes says: $(on 1 vp nodes)"
trigger mv late scratch
within 60 all_say '^$' || fail "with the folder there, vp nodes says: $(on 1 vp nodes)"
try job 20 on 1 vp run -c 'echo a >/tmp/a; for n in 1 2 3; do migrate $n && cat /tmp/a; done'
expect 0 "a a a"
