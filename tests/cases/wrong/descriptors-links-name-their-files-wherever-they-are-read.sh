# Every link to a descriptor reads as its file's present path: the client's files and a script's, at home and far away, a process's own and
# another's, with the job's /proc and without. A terminal's name leads to that terminal. Control: plain Linux.
cat >links.py <<'END'
import os, subprocess, sys
folder = os.open("/proc/self/fd", os.O_RDONLY)
names = [os.path.realpath("/dev/stdin"), os.readlink("/dev/fd/1"), os.readlink(str(os.dup(0)), dir_fd=folder)]
if sys.argv[1] == "others":
    names.append(os.readlink("/proc/thread-self/fd/0"))
    names.append(subprocess.check_output(["readlink", f"/proc/{os.getpid()}/fd/1"], stdin=subprocess.DEVNULL, text=True).strip())
os.rename("scene", "renamed")
names.append(os.readlink("/proc/self/fd/0"))
os.unlink("renamed")
print(*names, os.readlink("/proc/self/fd/0"), os.readlink(f"/dev/fd/{os.pipe()[0]}")[:5])
END
# reads WHOSE COMMAND RUNNER...
reads() {
	local wanted='/mnt/w/scene /mnt/w/log /mnt/w/scene '
	[ "$1" = own ] || wanted+='/mnt/w/scene /mnt/w/log '
	rm -f w/log
	: >w/scene
	try job 20 "${@:3}" env -C w LINKS="python3 ../links.py $1" sh -c "$(either "$2" '$LINKS <scene >log') && cat log"
	seen="$2: $seen"
	expect 0 "$wanted/mnt/w/renamed /mnt/w/renamed (deleted) pipe:"
}
mkdir -m 777 w
machines 2 2
reads others 'vp run --place here $LINKS <scene >log' on 1
reads others 'vp run --place here -c "migrate 3; $LINKS" <scene >log' on 1
reads others 'vp run --place here -c "exec <scene >log; (migrate 3; $LINKS); :"' on 1

# On a file server, the file is renamed by a machine that does not have it open.
caching='' file_server 1 2
: >server/scene
try renamed 20 on 1 sh -c "$(either 'vp run --place here' sh) -c 'exec 5>files/a; $(either 'migrate 3' :)
	mv files/a files/b; readlink /proc/self/fd/5; [ /dev/stdin -ef files/scene ] && ! [ /dev/stdin -ef files/b ]' <files/scene"
expect 0 /mnt/files/b

# The reader has none of the files, and is on another node of the machine.
: >scene
try neighbour 20 on 1 sh -c "$(either 'vp run --place here' 'env PATH=/mnt/lib/plain:$PATH sh') -c '
	exec 3<&0 </dev/null
	($(either 'migrate 2' :); exec sh -c \": >began; exec /bin/sleep 30\") &
	until [ -e began ]; do sleep 0.05; done
	readlink /proc/\$!/fd/3 3<&-; kill \$!' <scene"
expect 0 /mnt/scene

echo 'name=$(readlink -f /dev/stdin); [ "$name" = "$(tty)" ] && [ -c "$name" ] && echo reached >"$name"' >terminal
for node in 1 3; do
	try terminal 20 on 1 script -qec "$(either "vp run -c 'migrate $node; bash terminal'" 'bash terminal')" /dev/null
	expect 0 $'reached\r'
done

control || victim env VP_CLUSTER=/mnt/w/cluster vp cluster up --nodes 2 >/dev/null
reads own 'vp run $LINKS <scene >log' victim env VP_CLUSTER=/mnt/w/cluster
