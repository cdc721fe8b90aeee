# After a power cut only one of four machines has mounted the file server, so the others do not have the folder `scratch` yet. That one
# crashes, and the others then get their mount. They have a majority of etcd, so they go on, and run a job. Control: none crashes.
install -dm1777 export/scratch; mkdir nfs
ip link add name switch up type bridge
unshare --mount sh -c 'mount --bind export nfs && vp cluster plan /run/farm "$@" --scratch /mnt/nfs/scratch' - 198.18.0.{1,2,3,4} >/dev/null
for n in 1 2 3 4; do machine $n; done
on 4 mount --bind export nfs
for n in 1 2 3 4; do start up$n on $n vp cluster up; done
for n in 1 2 3 4; do finish up$n 15; done
await all_up 4; sleep 8
seated=$(on 1 vp nodes --json | jq -c 'map(select(.role == "coordinator").node)')
trigger on 4 vp cluster kill 4
for n in 1 2 3; do on $n mount --bind export nfs; done
runs() { [ "$(on 1 timeout 5 vp run -c 'echo rendered' 2>job.err)" = rendered ]; }
sleep 5
within 35 runs || fail "no job ran for 40 s, and the coordinators had been $seated: $(tail -qn 1 /run/farm/*.1/private/logs/node*)"
