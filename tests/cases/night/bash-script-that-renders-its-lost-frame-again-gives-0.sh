# A bash script learns from `jobs` that its frame was killed, and renders it again. With --allow-loss it gives 0.
# Control: no node fails.
vp cluster up --nodes 4 --tag 4=far --transient 4 >/dev/null
export VP_NODE=1
printf '#!/bin/sh\n: >begun\nuntil [ -e go ]; do sleep 0.1; done\necho whole >picture\n' | install /dev/stdin render
install /dev/stdin shot <<'END'
#!/bin/bash
need -t far ./render &
while jobs >state; grep -q Running state; do sleep 0.1; done
[ -e picture ] || need ./render || exit
cat picture
END
start shot vp run --allow-loss --place here ./shot
await test -e begun
trigger vp cluster kill 4
touch go
finish shot 25
expect 0 whole
