# The farm has just been upgraded, and the only backup is from the night before. Once that is restored, no job that it has as unfinished
# begins by itself. Control: this build has had the store, and ended that job, before the backup is taken.
cluster 3
back_up() { store snapshot save /mnt/backup.db; }
put_back_and_back_up() { put_back_store 9c80b441 && back_up; }
with_store_alone put_back_and_back_up >/dev/null
if control; then
	vp cluster up >/dev/null
	statuses retried >/dev/null
	back_up >/dev/null
	vp cluster down --keep
	rm retried.log
fi
vp cluster restore backup.db >/dev/null
vp cluster up >/dev/null
try retried 40 statuses retried
[ "$status" = 0 ] || fail "set-up: $seen"
[ ! -s retried.log ] || fail "the job was run again: $(cat retried.log)"
