# `make -j` gives all its recipes but one an empty pipe with no writer as stdin. Their frames, which read nothing, are moved by a drain,
# and are later lost with their new node. Each is tried again. Control: no node fails.
cat >frame <<'END'
#!/bin/bash
[ $VP_ATTEMPT != 1 ] || { echo $$ >$1.attempt; until [ -e go ]; do sleep 0.1; done; }
: >$1
END
chmod +x frame
printf 'all: one two\none two:\n\tneed -t render --retry 1 ./frame $@\n' >Makefile
vp cluster up --nodes 7 --cores 2 --tag 3,5=render >/dev/null
vp drain 5 >/dev/null
start job env VP_NODE=1 vp run --place here make -s -k -j2
await test -s one.attempt -a -s two.attempt
vp undrain 5 >/dev/null
vp drain 3 >/dev/null
await listed "[.[] | select(.pid == ($(cat one.attempt), $(cat two.attempt)) and .node == 5)] | length == 2"
vp undrain 3 >/dev/null
trigger vp cluster restart 5 >/dev/null
touch go
finish job 20
[ "$status" = 0 ] || fail "$seen; $(head -n 2 job.err | paste -sd' ')"
