# While a script sleeps, its folder is moved into another, and a new one takes the old name. The script, its programs and
# its children on other nodes all go on in the folder that they had.
mkdir -p shots/work shots/done
cat >shot <<'END'
echo started
until [ -e /mnt/go ]; do sleep 0.1; done
echo mine >frame
for n in 1 2 3; do { $1 $n; touch child$n; } & done
wait
echo *
END
trigger cluster 3
start shot sh -c "cd shots/work && exec $(either 'vp run' dash) /mnt/shot $(either migrate :)"
await said shot started
mv shots/work shots/done/
mkdir shots/work
echo other >shots/work/frame
touch go
finish shot 20
expect 0 'started child1 child2 child3 frame'
[ "$(ls shots/work): $(cat shots/work/frame)" = 'frame: other' ] || fail "the new folder holds $(ls shots/work)"
