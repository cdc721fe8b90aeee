# All jobs share one /tmp and /var/tmp, which are not those of the machine where the artist types.
folder /v4 && install /share/inside/changes .
job() { outcome ann timeout -k 10 200 vp run "$@"; }

# No fork, wait, signal or pipe comes between the change and the look.
for place in /tmp /var/tmp '$TMPDIR'; do
	check "changes in $place" '0: missed nothing' "$(job bash -c '. ./changes; cd "$(mktemp -dp '"$place"')"; prepare; glance
		need -t second sh -c "$OLDPWD/changes change; : >done; exec sleep 200" & until [ -e done ]; do :; done; look; kill $!')"
done
check 'bytes of a file that is still open' '0: tile' "$(job bash -c 'f=$(mktemp -p /tmp)
	need -t second python3 -Sc "import os, signal; os.write(os.open(\"$f\", os.O_WRONLY), b\"tile\"); signal.pause()" &
	until [ -s $f ]; do :; done; cat $f; kill $!')"

for lock in 'flock /tmp/counter/lock' 'flock /tmp/counter'; do
	check "a counter under $lock" '0: 6' "$(job -c 'mkdir -p /tmp/counter; echo 0 >/tmp/counter/n
		for i in 1 2 3 4 5 6; do need -t far '"$lock"' sh -c "read n </tmp/counter/n; sleep 0.3; echo \$((n + 1)) >/tmp/counter/n" & done
		wait; cat /tmp/counter/n')"
done
check 'a later job, on another machine' '0: 6' "$(job need -t third cat /tmp/counter/n)"
check "the machine's own /tmp" '1: ' "$(outcome ann test -e /tmp/counter)"

cat >socket.sh <<'EOF'
need -t second python3 -Suc 'import os, socket
s = socket.socket(socket.AF_UNIX); s.bind(os.environ["TMPDIR"] + "/s"); s.listen(); print(); s.accept()[0].send(b"served")' | {
	read -r _
	python3 -Sc 'import os, socket
s = socket.socket(socket.AF_UNIX); s.connect(os.environ["TMPDIR"] + "/s"); print(s.recv(9).decode())'
}
EOF
check 'a caller of a socket on another machine' '0: served' "$(job socket.sh)"
check 'the two ends of a FIFO' '0: met' "$(job -c 'mkfifo $TMPDIR/f; (migrate 2; exec bash -c "echo met >$TMPDIR/f") & cat $TMPDIR/f')"

ann sh -c 'echo mine >/tmp/scene'
check "an argument in the artist's own /tmp" refused "$(ann vp run cat /tmp/scene || echo refused)"
check "a directory in the artist's own /tmp" refused "$(FOLDER=/tmp ann vp run ls || echo refused)"
check '--local-tmp' '0: ext2/ext3' "$(job need --local-tmp -t far sh -c 'stat -fc %T $TMPDIR')"
