# A loop that is itself under a need reads frame numbers from a named FIFO, and starts each frame in the background. No frame
# reads the FIFO, so each is tried again when it fails.
cluster 1
install /dev/stdin render <<'END'
#!/bin/sh
: >"$1.begun"
until [ -e 2.begun ]; do sleep 0.1; done
[ -e "$1.tried" ] && echo rendered || ! : >"$1.tried"
END
cat >shot.sh <<END
mkfifo list
{ echo 1; until [ -e 1.begun ]; do sleep 0.1; done; echo 2; } >list &
frames() { while read -r frame <&3; do need --retry 1 --on fail ./render "\$frame" & done 3<list; wait; }
$(either 'need -c 2' '') frames
END
try shot 15 vp run shot.sh
expect 0 'rendered rendered'
