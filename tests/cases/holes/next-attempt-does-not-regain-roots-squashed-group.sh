# Every node squashes root, so a user whose first group is root's, as a container's account often has, loses that group in a job.
# The job's node fails. Its next attempt must not read what only that group may. Control: the user has root's group as a second group.
cp /etc/passwd /etc/group /run
echo "artist:x:61101:$(either 0 61101)::/:/bin/sh" >>/run/passwd
sed -i 's/^root:x:0:.*/root:x:0:artist/' /run/group
for file in passwd group; do mount --bind /run/$file /etc/$file; done
cluster 5
sed -i '1i root_squash = true' "$VP_CLUSTER"/private/node-*.toml
vp cluster reload >/dev/null
(umask 027; echo precious >roots)
install -d -o 61101 home
artist() { env -C home setpriv --reuid 61101 --regid "$(id -g artist)" --init-groups "$@"; }
is_squashed() { ! artist vp run cat ../roots >/dev/null 2>&1; }
await is_squashed
job=$(artist vp run --detach --retry 1 --output log -c 'cat ../roots 2>/dev/null || echo denied; [ $VP_ATTEMPT = 2 ] || { sleep 100 & wait; }')
await grep -qs denied home/log
vp cluster kill "$(vp ps --json --pid "$job" | jq '.[0].node')"
try wait 30 sh -c "vp wait $job && cat home/log"
expect 0 "denied denied"
