# Frames write a pass to descriptor 3: by its name, through a pipe, from a function, and after a move. Each is there after `vp resume`.
cluster 3
cat >shot.sh <<'END'
paint() { echo own >&3; : >c; }
wander() { for node in 1 2 3; do migrate $node; done; sh -c 'echo moved >&3; : >d'; }
need -o a sh -c 'echo named >/dev/fd/3; : >a' 3>1.pass
need -o b sh -c 'echo piped >&3; : >b' 3>&1 >/dev/null | cat >2.pass
need -o c paint 3>3.pass
need -o d wander 3>4.pass
bash -c 'need -o e sh -c "echo bash >&3; : >e" 3>5.pass'
bash -c 'need -o f sh -c "seq 9 9 >&3; : >f" 3>&1 >/dev/null | cat >6.pass'
END
job=$(vp run --detach --retry 0 shot.sh)
vp wait "$job"
trigger vp resume "$job"
try shot 15 vp wait "$job"
output=$(cat ./*.pass | xargs) seen+=", and the passes hold '$output'"
expect 0 'named piped own moved bash 9'
