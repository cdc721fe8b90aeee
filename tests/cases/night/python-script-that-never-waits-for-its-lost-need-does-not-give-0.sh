# As script-that-never-waits-for-its-lost-need-does-not-give-0, in Python, where each Popen collects those that were dropped.
# Control: no node fails.
vp cluster up --nodes 5 --tag 5=far --transient 5 >/dev/null
cat >render <<'END'
#!/bin/sh
: >begun
until [ -e go ]; do sleep 0.1; done
: >picture
END
cat >shot <<'END'
#!/usr/bin/python3
import os, subprocess, time
subprocess.Popen(["need", "-t", "far", "./render"])
while not os.path.exists("go"):
    time.sleep(0.1)
subprocess.Popen(["need", "true"])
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
