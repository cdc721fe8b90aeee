# A frame takes a token by one descriptor, gives it back by another, and fails. It is tried again if those are the job server that MAKEFLAGS
# names. Any other FIFO may be a queue of work, so the job then fails, and says why. Control: the frame does not fail.
cluster 1
install /dev/stdin render <<END
#!/bin/sh
read -r token <&3
echo "\$token" >&4
[ "\$VP_ATTEMPT" -ge $(either 2 1) ] && echo rendered
END
mkfifo tokens
shot='exec 4<>tokens 3<tokens; echo a >&4; need --retry 1 --on fail ./render'
try shot 15 env MAKEFLAGS=' -j2 --jobserver-auth=3,4' vp run -c "$shot"
expect 0 rendered
try shot 15 vp run -c "$shot"
expect "$(either 1 0)" "$(either '' rendered)"
control || grep -q 'it has read from a pipe' shot.err || fail "$seen"
