# A daemon that has just started takes no work until it has seen the shared folders. Its kept frame waits for that, and goes on.
. lib/kept.sh
declared='--exact fuse --exact overlay' plan='--cores 1 --tag 4=far' machines 4
caching=actimeo=0 file_server 1 2 3 4
mark 1 /mnt/files
await works 1,2,3,4
write_kept_renderer
ask='on 1'
start shot on 1 vp run --place here -c 'need --keep=60 --retry 0 -t far ./render 1 >/dev/null'
await has_ticks 1 3
on 4 vp cluster kill 4 >/dev/null
await awaits_machine
on 4 umount -l files
start again on 4 vp cluster restart 4
await all_up 4
await works 1,2,3
sleep 2
caching=actimeo=0 file_server 4
touch 1.go
finish shot 30
[ "$status: $(runs 1)" = '0: 1' ] || fail "$seen, and its runs were '$(runs 1)'"
