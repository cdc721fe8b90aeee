# A job gives its script's status if a subshell has rendered its lost frame again, though that subshell's last test is false.
# Control: no node fails.
vp cluster up --nodes 5 --tag 5=far --transient 5 >/dev/null
cat >render <<'END'
#!/bin/sh
: >begun
until [ -e go ]; do sleep 0.1; done
: >picture
END
cat >shot <<'END'
#!/bin/sh
{
	need -t far ./render || need ./render
	[ -n "$VERBOSE" ] && echo rendered
} &
END
chmod +x render shot
start job vp run --allow-loss --place here ./shot
await test -e begun
trigger vp cluster kill 5
trigger await eval 'vp nodes --json | jq -e "any(.state == \"down\")" >/dev/null'
sleep 1
touch go
finish job 30
[[ $status = 0 && -e picture ]] || fail "$seen"
