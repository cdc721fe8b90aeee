# A script that acts on the status of `echo` keeps its part if the disk of `vp run`'s output is full.
cluster 2
mkdir small
mount -t tmpfs -o size=64k tmpfs small
cat /dev/zero >small/filler 2>/dev/null || true
for script in 'echo "$line" && rm part' 'copy() { printf "%s\n" "$line"; }; if copy; then rm part; fi' \
	'(echo "$line") || exit; rm part' 'set -e; echo "$line"; rm part'; do
	echo "the only copy" >part
	echo "read line <part; $script" >shot
	try job 20 sh -c "$(either 'vp run' dash) shot >small/whole"
	[ -s part ] || fail "both are lost by '$script'; $seen"
done
