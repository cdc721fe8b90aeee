# A script begins by making a file in /dev/shm, and removes it. Nothing ties it then. A file's time may be a tick early, and so before
# its job's start, which a hundred jobs give a chance. Control: the script waits first.
machines 2
for _ in {1..100}; do
	try job 30 on 1 vp run --place here -c "$(either : 'sleep 0.02'); : >/dev/shm/a; rm /dev/shm/a; migrate 2 && echo moved"
	expect 0 moved
done
