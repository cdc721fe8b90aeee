# As script-that-never-waits-for-its-lost-need-does-not-give-0, in Node.js, which collects every child by itself.
# Control: no node fails.
vp cluster up --nodes 5 --tag 5=far --transient 5 >/dev/null
cat >render <<'END'
#!/bin/sh
: >begun
until [ -e go ]; do sleep 0.1; done
: >picture
END
cat >shot <<'END'
#!/usr/bin/node
require("child_process").spawn("need", ["-t", "far", "./render"], {stdio: "inherit"});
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
