# A bash loop reads its frames from a here-string on descriptor 3, and runs each under `need`, which never uses that descriptor.
# The need runs on a node that can meet it. The control's list is short enough for bash to use a pipe.
plan='--tag 2-3=far' machines 3
seq "$(either 30000 30)" >frames
install /dev/stdin shot <<'END'
#!/bin/bash
while read -ru3 frame && ((frame < 3)); do need -t far echo "$frame" || exit; done 3<<<"$(cat frames)"
END
try shot 30 on 1 vp run --place here ./shot
expect 0 '1 2'
