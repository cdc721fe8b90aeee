# No file server keeps a folder's flock. The frames of two jobs from two machines take turns by one all the same. Control: one machine.
machines 2
file_server 1 2
mkdir server/folder
echo 0 >counter
for n in 1 2; do
	start "shot$n" on "$(either $n 1)" vp run --place here -c '
		for frame in 1 2 3; do flock files/folder sh -c "n=\$(cat counter); sleep 0.2; echo \$((n + 1)) >counter" & done; wait'
done
for n in 1 2; do
	finish "shot$n" 30
	expect 0 ""
done
[ "$(cat counter)" = 6 ] || fail "the counter is $(cat counter), and not 6"
