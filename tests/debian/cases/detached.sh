# A detached job in a private folder, which the server does not let root enter. Its log is made on another machine.
for mount in $mounts; do
	folder "$mount"
	chmod 700 .
	check "logs and wait, on $mount" '0: one two 0 one two' "$(FOLDER=/ outcome ann timeout 100 sh -c "cd ${PWD#/export}"'
		job=$(vp run --detach -c "echo one; sleep 3; /bin/echo two")
		vp logs -f $job; vp wait $job; echo $?; vp logs $job')"
done
