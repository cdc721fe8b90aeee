# A long script from a pipe has its name, arguments and options, in a detached job and when that is resumed. Its programs do not get its text.
cluster 2
{
	echo '#!/bin/sh -e'
	seq -f ': %g' 30000
	echo 'echo "$0 $1 $(env | grep -c swordfish || :)"; false; echo went on'
} >shot.sh
job=$(vp run --detach --retry 0 -o log /dev/stdin dragon < <(cat shot.sh))
vp wait "$job" || true
vp resume "$job"
try shot 15 vp wait "$job"
output=$(xargs <log) seen+=", and the log has '$output'"
expect 1 '/dev/stdin dragon 0 /dev/stdin dragon 0'
