# No file stands for what a frame reads from a pipe of its script's, so `vp resume` renders it again: also if a child read it, or if
# the frame had moved to the pipe's node. A frame that only holds such a pipe, or reads one of its own, is skipped.
# Control: the frames read a file.
vp cluster up --nodes 2 --cores 8 >/dev/null
vp balance off >/dev/null
echo scene >scene
install /dev/stdin shot <<END
#!/bin/bash -e
frame() { need -o \$1 bash -c "echo \$1 >>runs; \$2 >\$1" 3< $(either '<(cat scene)' scene); }
frame direct 'exec cat <&3'
frame child 'cat /dev/fd/3 | cat'
frame held 'cat scene'
frame own 'cat <(cat scene)'
frame moved 'echo \$\$ >pid; until [ -e go ]; do :; done; exec cat <&3'
END
job=$(vp run --detach --retry 0 ./shot)
await test -s pid
node_of() { vp ps --json --pid "$1" | jq '.[0].node'; }
home=$(node_of "$job")
for node in $((3 - home)) "$home"; do await vp migrate "$(cat pid)" "$node"; done
touch go
vp wait "$job"
: >runs
vp wait "$(vp resume "$job")"
[ "$(xargs <runs)" = "$(either 'direct child moved' '')" ] || fail "rendered again: '$(xargs <runs)'"
