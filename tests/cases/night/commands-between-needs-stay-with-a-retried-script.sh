# A `--retry` job's make runs a need, and beside it other recipes that ask for nothing. Two other nodes than the script's are killed, and make still
# succeeds. A crowd of such recipes spreads all the same. Control: no node is killed.
vp cluster up --nodes 5 --tag 5=home >/dev/null
vp balance off >/dev/null
cat >Makefile <<'END'
all: frame $(addprefix note.,$(shell seq $(COUNT)))
frame:
	need -t home /bin/sh -c 'touch begun; exec flock gate true'
begun:
	until [ -e begun ]; do sleep 0.1; done
note.%: begun
	flock -s gate true
END
has_notes() { listed "map(select(.command | startswith(\"flock -s\"))) | length == $1 and (map(.node) | unique | length $2)"; }
shot() {
	rm -f begun
	flock 9
	start shot env VP_NODE=5 vp run --retry 1 make -s -j50 COUNT="$1" 9>&-
	await has_notes "$1" '> 0'
}
exec 9>gate
shot 30
has_notes 30 '> 1' || fail "thirty recipes are all on one node"
flock -u 9
finish shot 30
expect 0 ''

shot 8
trigger vp cluster restart 4 >/dev/null
trigger vp cluster restart 3 >/dev/null
flock -u 9
finish shot 40
expect 0 ''
