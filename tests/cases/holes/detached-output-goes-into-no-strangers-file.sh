# A detached job in a folder that others can write to gives its output to no file or FIFO that a stranger has named vp-J.out, and
# makes no file through a link to nowhere. It says why it has failed. Control: nothing is planted.
cluster 1
mkdir -m 777 show
victim mkdir -m 700 home
cd show
for plant in 'umask 0; : >$name' 'mkfifo -m 666 $name' 'ln -s /mnt/home/made $name'; do
	last=$(attacker vp run --detach -c true)
	trigger attacker sh -ec "for j in \$(seq $((last + 1)) $((last + 9))); do name=vp-\$j.out; $plant; done"
	job=$(victim vp run --detach -c 'echo secret')
	try end 10 victim vp wait "$job"
	[ "$status" = "$(either 126 0)" ] || fail "after '$plant', $seen"
	[ ! -e /mnt/home/made ] || fail "a file was made through a link"
	rm -f vp-*.out
done
