# As retried-need-does-not-send-its-script-back-in-a-shared-list, with a need of bash, which reads a block and steps back.
# Control: the need does not fail.
cluster 3
install /dev/stdin worker <<END
#!/bin/bash
read -r -u 3 frame
: >begun
until [ -e go ]; do sleep 0.1; done
[ "\$VP_ATTEMPT" = $(either 2 1) ] && echo "\$frame"
END
install /dev/stdin shot <<'END'
#!/bin/bash
exec 3<frames
need --retry 1 --on fail ./worker &
until [ -e begun ]; do sleep 0.1; done
read -r -u 3 frame && echo "$frame"
: >go
wait
cat <&3
END
seq 4 >frames
try job 20 vp run ./shot
expect_or_failure '2 1 3 4' 'cannot be put back'
