# A workstation's job names a file in /tmp that the workstation lacks, and the farm's machines have. It neither reads nor overwrites
# theirs. Control: it is started on machine 1, whose file it then is.
machines 3
workstation
echo new >picture
for n in 1 2 3; do on $n sh -c "echo old >/tmp/picture"; done
for text in 'cp picture /tmp/' 'cd /tmp; echo new >picture' 'n=ure; cp picture /tmp/pict$n' 'cat /tmp/pic*'; do
	try job 20 on "$(either 9 1)" vp run -c "$text"
	if control; then [ "$status" = 0 ]; else [ "$status" != 0 ] && grep -q "own, and no node there" job.err; fi || fail "$text: $seen"
	for n in 1 2 3; do control || [ "$(on $n cat /tmp/picture)" = old ] || fail "$text: machine $n's picture was overwritten"; done
done
try job 20 on "$(either 9 1)" vp run -c 'cd /tmp; echo a >scratch; cat scratch; rm scratch'
expect 0 a
