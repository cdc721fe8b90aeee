# A machine lacks its scratch folder, so the operator drains it, gets 0, and mends the mount. Nobody restarts its daemon or undrains it.
# It takes no work, and switching it off harms no job. Control: it had its scratch all along.
mkdir files
scratch=/mnt/files/scratch plan='--cores 1' machines 4
node4() { on 1 vp nodes --json | jq -e ".[3] | $1" >/dev/null; }
trigger on 4 mount -t tmpfs tmpfs files
on 4 vp cluster restart 4
await node4 '.state == "up"'
on 1 vp drain 4
trigger on 4 umount files
within 10 node4 '.state == "up"' || true
start shot on 1 vp run -c 'for f in 1 2 3 4; do need sh -c "hostname; sleep 4" & all="$all $!"; done; for p in $all; do wait $p || exit; done'
await said shot render
sleep 1
kill -KILL "$(pgrep -f "vpd --config node-4.toml")"
finish shot 30
[ "$status" = 0 ] || fail "$seen"
