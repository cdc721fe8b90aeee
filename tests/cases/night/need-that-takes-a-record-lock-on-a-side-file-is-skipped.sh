# On a farm, frames take turns with a record lock on a file that the script opens with `9>lock`. A lock is no output, so
# `vp resume` renders none of them again.
machines 2
install /dev/stdin render <<END
#!/bin/sh
$(either 'python3 -c "import fcntl; fcntl.lockf(9, fcntl.LOCK_EX)"' :)
echo "\$1" >>rendered
: >"\$1"
END
echo 'for frame in a b; do need -o $frame ./render $frame 9>lock; done' >shot.sh
job=$(on 1 vp run --detach --retry 0 shot.sh)
on 1 vp wait "$job"
on 1 vp resume "$job"
try shot 15 on 1 vp wait "$job"
output=$(xargs <rendered) seen+=", and rendered '$output'"
expect 0 'a b'
