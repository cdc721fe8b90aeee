# A script keeps a queue of frames in a named FIFO, with both ends open. An attempt takes frame 1 and fails.
# Frame 1 is then rendered, or the job fails.
cluster 1
install /dev/stdin render <<END
#!/bin/sh
read -r frame <&3
[ "\$VP_ATTEMPT" -ge $(either 2 1) ] && echo "rendered \$frame"
END
mkfifo queue
try shot 15 vp run -c 'exec 4<>queue 3<queue; seq 3 >&4; need --retry 1 --on fail ./render'
expect_or_failure 'rendered 1' 'its streams cannot be put back'
