# A loop reads frame numbers from a named FIFO as they come, and starts each frame in the background. No frame reads the FIFO,
# so each is tried again when it fails.
cluster 1
install /dev/stdin render <<'END'
#!/bin/sh
: >"$1.begun"
until [ -e 2.begun ]; do sleep 0.1; done
[ "$VP_ATTEMPT" -ge 2 ] && echo rendered
END
cat >shot.sh <<END
mkfifo list
{ echo 1; until [ -e 1.begun ]; do sleep 0.1; done; echo 2; } >list &
while read -r frame <&3; do need --retry 1 --on fail ./render "\$frame" $(either '' '3<&-') & done 3<list
wait
END
try shot 15 vp run shot.sh
expect 0 'rendered rendered'
