# An attempt reads its scene from a named FIFO on descriptor 3, and fails. As with any pipe, there is then no retry and
# the job fails. It does not render an empty scene and succeed.
cluster 1
install /dev/stdin render <<END
#!/bin/sh
lines=\$(wc -l <&3)
[ "\$VP_ATTEMPT" -ge $(either 2 1) ] && echo "rendered \$lines"
END
mkfifo scene
try shot 20 vp run -c 'seq 5 >scene & need --retry 1 --on fail ./render 3<scene'
expect_or_failure 'rendered 5'
