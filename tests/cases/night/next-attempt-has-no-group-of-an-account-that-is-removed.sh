# As next-attempt-has-no-group-that-its-user-has-left, but the whole account of the user is removed. Control: it stays.
cp /etc/passwd /etc/group /run
echo 'artist:x:61101:61101::/:/bin/sh' >>/run/passwd
echo 'dragon:x:7000:artist' >>/run/group
for file in passwd group; do mount --bind /run/$file /etc/$file; done
cluster 5
install -d -m 770 -g 7000 show
echo plot >show/plot
install -d -o 61101 home
job=$(env -C home setpriv --reuid 61101 --regid 61101 --init-groups vp run --detach --retry 1 --output log \
	-c 'cat ../show/plot 2>/dev/null || echo denied; [ $VP_ATTEMPT = 2 ] || { sleep 100 & wait; }')
await grep -q plot home/log
others=$(grep -v ^dragon /run/group)
control || echo "$others" >/run/group
others=$(grep -v ^artist /run/passwd)
control || echo "$others" >/run/passwd
vp cluster kill "$(vp ps --json --pid "$job" | jq '.[0].node')"
try wait 30 sh -c "vp wait $job && cat home/log"
[[ $status != none && $(grep -c plot home/log) = $(either 1 2) ]] || fail "$seen"
