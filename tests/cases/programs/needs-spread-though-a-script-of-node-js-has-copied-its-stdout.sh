# Node.js gives a script a socket as its stdout. The script keeps a copy of that, by the usual `exec 3>&1`. Its needs still spread.
# Control: it makes no copy.
plan='--cores 2' machines 3
install /dev/stdin shot <<END
#!/bin/bash
$(trigger echo 'exec 3>&1')
for n in 1 2 3; do need -c 2 sh -c 'sleep 2; hostname' & done
wait
END
try shot 25 on 1 vp run node -e 'process.stdout.write(child_process.execFileSync("./shot"))'
[[ $status = 0 && $(sort -u shot.out | wc -l) = 3 ]] || fail "$seen"
