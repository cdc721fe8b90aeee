# Frames inherit a lock, a loop's long list and a pipe, and append to a log on descriptor 3. `vp resume` renders none again.
cluster 3
install /dev/stdin render <<'END'
#!/bin/sh
echo "$1" >>rendered
: >"$1"
END
install /dev/stdin shot <<'END'
#!/bin/bash
set -e
exec 9>lock 8> >(cat >/dev/null)
flock 9
need -o a ./render a
need -o b sh -c 'flock 7 && ./render b' 7>frame.lock
need -o c sh -c 'echo begun >&3 && ./render c' 3>>log
while read -r -u 3 frame padding; do need -o "$frame" ./render "$frame"; done 3<<<"d $(seq -s ' ' 30000)"
vsh -c 'need -o e python3 -c "import os; os.system(\"./render e\")" 3>unused'
flock -u 9
END
job=$(vp run --detach --retry 0 ./shot)
vp wait "$job"
trigger vp resume "$job"
try shot 15 vp wait "$job"
output=$(xargs <rendered) seen+=", and rendered '$output'"
expect 0 'a b c d e'
