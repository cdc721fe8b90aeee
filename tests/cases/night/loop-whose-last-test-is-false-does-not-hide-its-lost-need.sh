# A job that lost a need which nobody waited for does not give 0, whatever the status of the subshell that started it.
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
seq 1 | while read -r frame; do
	need -t far ./render "$frame" &
	until [ -e go ]; do sleep 0.1; done
	[ -n "$VERBOSE" ] && echo "queued $frame"
done
echo queued
END
chmod +x render shot
start job vp run --place here ./shot
await test -e begun
trigger vp cluster kill 5
trigger await eval 'vp nodes --json | jq -e "any(.state == \"down\")" >/dev/null'
sleep 1
touch go
finish job 30
[[ $status != none && ($status != 0 || -e picture) ]] || fail "there is no picture, and $seen"
