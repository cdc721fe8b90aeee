# A need and its bash script take frames from one open list. If the need fails, the frames that the script has taken since
# are not given out again, or else the job fails and says why. Control: the script waits for the need before it reads on.
cluster 3
cat >worker <<END
#!/bin/sh
read -r frame
: >begun
until [ -e go ]; do sleep 0.1; done
[ "\$VP_ATTEMPT" = 2 ] && echo "\$frame"
END
cat >shot <<'END'
#!/bin/bash
exec <frames
need --retry 1 --on fail ./worker <&0 &
until [ -e begun ]; do sleep 0.1; done
[ -z "$CONTROL" ] || { : >go; wait; }
read -r frame && echo "$frame"
read -r frame && echo "$frame"
: >go
wait
cat
END
chmod +x worker shot
seq 4 >frames
try job 20 vp run ./shot
expect_or_failure "$(either '2 3 1 4' '1 2 3 4')" 'cannot be put back'
