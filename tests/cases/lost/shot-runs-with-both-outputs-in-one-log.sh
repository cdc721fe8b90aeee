# `vp run shot >log 2>&1` runs the shot. Here a script runs one program, and then a bash script with `2>&1`, whose frames spread.
# Nobody asks for a move, and nothing fails. The control gives vp's two outputs a file each.
cluster 4
cat >frames <<'E'
for i in 1 2 3 4; do sleep 0.3 >/dev/null & done
wait
echo rendered
E
cat >shot <<'E'
mkdir -p pictures
bash frames 2>&1
E
try shot 20 sh -c "exec vp run shot >shot.out $(either '2>&1' '')"
expect 0 rendered
