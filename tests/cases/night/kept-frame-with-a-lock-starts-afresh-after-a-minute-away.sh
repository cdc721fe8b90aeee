# A file server takes back the locks of a client that stays away. So a kept frame that holds one is given up after a minute, and its
# neighbour that holds none goes on.
# Time limit: 300 s
. lib/kept.sh
declared='--exact fuse --exact overlay' plan='--cores 2 --tag 4=far' machines 4
caching=actimeo=0 locking=local_lock=all file_server 1 2 3 4 # Linux lists no lock that FUSE has passed on.
write_kept_renderer
keep='need --keep=200 --retry 1 -t far'
start shot on 1 vp run --place here -c "$keep flock files/lock ./render locked & $keep flock /dev/shm/lock ./render free & wait"
await has_ticks locked 3
await has_ticks free 3
on 4 vp cluster kill 4 >/dev/null
sleep 65
on 4 vp cluster restart 4 >/dev/null
touch {locked,free}.go
finish shot 60
[ "$status: $(runs locked): $(runs free)" = '0: 1 2: 1' ] || fail "$seen; the runs were '$(runs locked)' and '$(runs free)'"
