# Each frame writes its number to a FIFO that the script has opened with `3<>finished`, and the script reads those. After `vp resume`
# the shot ends as it did before. Control: the frames have no `-o`.
cluster 2
cat >shot.sh <<END
mkfifo finished
exec 3<>finished
for f in 1 2; do need $(either '-o picture$f' '') sh -c "echo rendered >picture\$f; echo \$f >&3" & done
read -r a <&3
read -r b <&3
wait
echo \$((a + b)) >sum
END
job=$(vp run --detach --retry 0 shot.sh)
vp wait "$job"
[ "$(cat sum)" = 3 ]
rm sum finished
vp resume "$job"
try shot 10 vp wait "$job"
expect 0 ''
[ "$(cat sum)" = 3 ] || fail "the sum is '$(cat sum)'"
