# A long `kill $script $frame ...` signals the script first, so it cannot go on to publish when its frame dies.
# The link from the killer's machine to the script's loses packets for a second. The control uses two kills, with the same loss.
machines 4
cat >shot <<'E'
(sleep 100 & echo $! >frame; wait; echo published) &
until [ -s frame ]; do sleep 0.1; done
read -r frame <frame
migrate $! 2 && migrate "$frame" 4 || exit
script=$! others=
for _ in $(seq 100); do sleep 100 & others="$others $!"; done
echo ready
until [ -e go ]; do sleep 0.02; done
if [ "$1" = one ]; then kill $script "$frame" $others; else kill $script && kill "$frame" $others; fi
wait
E
start shot on 1 vp run --place here shot "$(either one two)"
await said shot ready
drop iifname port1 oifname port2
touch go
sleep 1
heal
finish shot 30
expect 0 ready
