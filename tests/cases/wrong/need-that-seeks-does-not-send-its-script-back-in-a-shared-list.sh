# As retried-need-does-not-send-its-script-back-in-a-shared-list, with a need that seeks to where its line ends.
# Control: the script waits for the need before it reads on.
cluster 3
install /dev/stdin worker <<END
#!/bin/sh
frame=\$(perl -e 'my \$at = sysseek STDIN, 0, 1; sysread STDIN, my \$line, 2; sysseek STDIN, \$at + 2, 0; print \$line')
: >begun
until [ -e go ]; do sleep 0.1; done
[ "\$VP_ATTEMPT" = 2 ] && echo "\$frame"
END
install /dev/stdin shot <<'END'
#!/bin/bash
exec <frames
need --retry 1 --on fail ./worker <&0 &
until [ -e begun ]; do sleep 0.1; done
[ -z "$CONTROL" ] || { : >go; wait; }
read -r frame && echo "$frame"
: >go
wait
cat
END
seq 4 >frames
try job 20 vp run ./shot
expect_or_failure "$(either '2 1 3 4' '1 2 3 4')" 'cannot be put back'
