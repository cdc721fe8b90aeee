# Subshells on two machines append to one log on the file server. The first machine once fails to find its name, and both lines
# are there. Then a log is rotated just as the second machine opens it. Both lines are there, or the job fails.
machines 3
options=staged file_server 1 2 3
cat >shot <<'END'
after() { until [ -e $1 ]; do sleep 0.05; done; }
(migrate 2; exec 3>>files/$1; : >$1.first; after $1.second; echo one >&3; : >$1.written) &
(migrate 3; after $1.go; exec 3>>files/$1; : >$1.second; after $1.written; echo two >&3) &
wait
END
round() {
	start shot on 1 vp run --place here shot "$1"
	await test -e "$1.first"
	trigger on "$2" sh -c "$3"
	touch "$1.go"
	finish shot 30
	lines=$(cat server/"$1"* | xargs)
}
round log 2 'touch /tmp/deny'
[ "$status: $lines" = "0: one two" ] || fail "the log has '$lines'; $seen"
round rotated 3 'echo "mv /mnt/server/rotated /mnt/server/rotated.1" >/tmp/at-flush'
[ "$status: $lines" = "0: one two" ] || { ! control && grep -q 'overwrite each other' shot.err && [ "$status" = 1 ]; } ||
	fail "the rotated log has '$lines'; $seen"
