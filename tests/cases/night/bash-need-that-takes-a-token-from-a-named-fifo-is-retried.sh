# A bash script keeps tokens in a named FIFO. Its frame takes one by one descriptor, and gives it back by another.
# The frame is tried again when it fails.
cluster 1
install /dev/stdin render <<END
#!/bin/sh
read -r token <&3
echo "\$token" >&4
[ "\$VP_ATTEMPT" -ge $(either 2 1) ] && echo rendered
END
mkfifo tokens
try shot 15 vp run bash -c 'exec 4<>tokens 3<tokens; echo a >&4; need --retry 1 --on fail ./render'
expect 0 rendered
