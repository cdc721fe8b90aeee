# A script that stops and continues its child 150,000 times leaves its daemon no larger. Control: it only continues it.
cluster 1
daemon=$(vp cluster status --json | jq '.[] | select(.node == 1).pid')
size() { awk '/^RssAnon/ { print $2 }' "/proc/$daemon/status"; }
loop() {
	try loop 70 vp run -c "sleep 999 & i=0
		while [ \$((i += 1)) -le $1 ]; do kill -s $(either STOP CONT) \$!; kill -s CONT \$!; done; kill \$!"
	expect 0 ""
}
loop 1000
before=$(size)
loop 150000
(($(size) - before < 3000)) || fail "the daemon grew from $before to $(size) kB"
