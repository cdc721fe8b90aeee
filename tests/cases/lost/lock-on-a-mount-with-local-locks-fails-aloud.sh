# The file server's mounts keep locks to themselves, so no lock there keeps another machine out. However a frame takes one, the call fails,
# and so does the job, which says what to do. Control: the server keeps the locks.
machines 2
locking=$(either local_lock=all '') file_server 1 2
printf '#!/usr/bin/python3\nimport fcntl\nfcntl.lockf(open("files/lock", "w"), fcntl.LOCK_EX, 1, 7)\n' >record
chmod +x record
for take in 'flock files/lock true' ./record '(migrate 2; flock 9) 9>files/lock' '(migrate 2; flock 9) 9>>files/lock'; do
	try shot 20 on 1 vp run --place here -c "for try in 1 2; do $take || echo refused; done"
	seen="$take: $seen"
	expect "$(either 1 0)" "$(either 'refused refused' '')"
	trigger grep -q 'mount it without nolock' shot.err
done
