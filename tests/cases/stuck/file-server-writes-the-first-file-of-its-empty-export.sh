# The first machine is the file server, and the second mounts its empty folder. Frames on the server write pictures there, and every job succeeds.
# Control: nobody mounts the folder.
plan='--cores 2 --tag 1=first --tag 2=second' machines 2
mkdir files
if ! control; then
	start view on 2 nfs-like -o rw files
	await said view mounted
fi
for frame in $(seq 40); do
	try job 20 on 1 vp run -c "need -t first python3 -c 'open(\"files/$frame\", \"w+b\")' | cat"
	[ "$status" = 0 ] || fail "frame $frame: $seen"
	rm files/$frame
done
