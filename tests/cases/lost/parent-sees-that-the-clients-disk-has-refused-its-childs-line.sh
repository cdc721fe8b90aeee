# However a script comes to read the status of an `echo`, it sees that the disk of `vp run`'s output is full. Control: dash.
cluster 2
mkdir small
mount -t tmpfs -o size=64k tmpfs small
cat /dev/zero >small/filler 2>/dev/null || true
for script in 'echo line & wait $! && rm part' '(echo line; exit); [ $? != 0 ] || rm part' 'f() { echo line; return; }; f; [ $(($? + 0)) != 0 ] || rm part' \
	'for i in 1; do echo line; done; case $? in 0) rm part; esac' "trap '[ \$? != 0 ] || rm part' EXIT; echo line"; do
	echo "the only copy" >part
	try job 20 sh -c "$(either 'vp run' dash) -c \"\$1\" >small/whole" - "$script"
	[ -s part ] || fail "both are lost by: $script"
done
