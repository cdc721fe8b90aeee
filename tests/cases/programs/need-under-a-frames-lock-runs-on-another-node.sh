# A bash script guards each frame with a lock, in the ways that flock(1) recommends, and runs it under `need`.
# The need runs on a node that can meet it. The control takes no lock.
plan='--tag 2-3=far' machines 3
mkdir pictures
install /dev/stdin shot <<'END'
#!/bin/bash
lock=$1
( $lock 9; need -t far echo subshell ) 9>frame1.lock
( exec 9<>frame2.lock; $lock 9; echo $$ >&9; need -t far echo pidfile; exit )
( exec 9<"$0"; $lock 9; need -t far echo script; exit )
( exec 9<pictures; $lock 9; need -t far echo folder; exit )
END
try shot 30 on 1 vp run --place here ./shot "$(either flock true)"
expect 0 'subshell pidfile script folder'
