# The package is installed again under a running job, as docs/operations.md allows: each file is replaced by a rename.
# A `need` that bash starts just then still gets its licence. Control: the new file gets another name.
mkdir own
install -s bin/{vp,vpd,vsh} own
cp own/vsh vsh.packaged
PATH=/mnt/own:$PATH
cluster 3
vp count lic 2 >/dev/null
start shot vp run bash -c 'echo started; until [ -e go ]; do for i in 1 2 3 4; do need -r lic=1 /bin/true || echo "need gave $?" & done; wait; done'
await said shot started
for ((installs = 0; installs < 300; installs++)); do
	cp vsh.packaged own/vsh.dpkg-new
	mv own/vsh.dpkg-new "own/$(either vsh other)"
	! said shot gave || break
	sleep 0.03
done
touch go
finish shot 20
seen="after $installs installs, $seen"
expect 0 started
