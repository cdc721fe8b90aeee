# After a power cut every daemon starts on the bare mount point of `scratch`. One of the four machines crashes, and `scratch` is then
# mounted everywhere. The other three have a majority of etcd, so they go on, and run a job. Control: none crashes.
install -dm1777 export; mkdir scratch
ip link add name switch up type bridge
unshare --mount sh -c 'mount --bind export scratch && vp cluster plan /run/farm "$@" --scratch /mnt/scratch' - 198.18.0.{1,2,3,4} >/dev/null
for n in 1 2 3 4; do machine $n; on $n mount -t tmpfs tmpfs scratch; done
for n in 1 2 3 4; do start up$n on $n vp cluster up; done
for n in 1 2 3 4; do finish up$n 15; done
await all_up 4; sleep 3
c=$(on 1 vp nodes --json | jq 'map(select(.role == "coordinator").node)[0]')
o=$((c % 4 + 1))
trigger on $c vp cluster kill $c
for n in 1 2 3 4; do on $n mount --bind export scratch; done
runs() { [ "$(on $o timeout 5 vp run -c 'echo rendered' 2>job.err)" = rendered ]; }
sleep 5
within 35 runs || fail "no job ran for 40 s: $(tail -qn 1 /run/farm/*.$o/private/logs/node*)"
