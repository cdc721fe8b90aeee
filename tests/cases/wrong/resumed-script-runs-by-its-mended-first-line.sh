# A shot says `#!/bin/sh`, and uses bash's {1..3}. Its artist mends the first line, and resumes it. The file is read anew, so bash
# must run it. Another shot is given `-e` there, and must then stop at its first failure. Control: each is submitted anew.
cluster 1
mend() {
	job=$(vp run --detach --retry 1 "$1")
	vp wait "$job"
	rm -f made.*
	sed -i "1c$2" "$1"
	if control; then job=$(vp run --detach "$1"); else job=$(vp resume "$job"); fi
	try wait 20 vp wait "$job"
}
printf '#!/bin/sh\nfor f in {1..3}; do touch made.$f; done\n' >frames
printf '#!/bin/sh\nfalse\ntouch made.published\n' >publish
chmod +x frames publish
mend ./frames '#!/bin/bash'
[ "$(echo made.*)" = 'made.1 made.2 made.3' ] || fail "the mended shot gave $status, and made $(echo made.*)"
mend ./publish '#!/bin/sh -e'
expect 1 ''
