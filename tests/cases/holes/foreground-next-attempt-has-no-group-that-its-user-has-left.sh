# An artist runs `vp run --retry` from a workstation. He is taken off a show: he leaves its group, his tickets are revoked, and he fetches a
# new one. The job's node fails. Its next attempt must not read the show's files, nor run in its account. Control: the job is detached.
cp /etc/passwd /etc/group /run
echo 'artist:x:61101:61101::/:/bin/sh' >>/run/passwd
echo 'dragon:x:7000:artist' >>/run/group
for file in passwd group; do mount --bind /run/$file /etc/$file; done
machines 4
machine 9
on 1 vp share dragon 60 --group 7000 >/dev/null
install -d -m 770 -g 7000 show
install -d -o 61101 home
artist() { on "$1" env -C home setpriv --reuid 61101 --regid 61101 --init-groups "${@:2}"; }
at_desk() { artist 9 env VP_TICKET=/mnt/home/ticket "$@"; }
artist 1 vp cluster ticket ticket >/dev/null
start job at_desk vp run $(either '' --detach) --retry 1 --account dragon \
	-c 'if [ $VP_ATTEMPT = 1 ]; then echo $VPID >began; sleep 100 & wait; else cat ../show/plot >copy; fi'
await test -s home/began
others=$(grep -v ^dragon /run/group)
echo "$others" >/run/group
on 1 vp cluster revoke artist >/dev/null
sleep 1
rm home/ticket
artist 1 vp cluster ticket ticket >/dev/null
echo plot >show/plot
at_desk vp run true
! at_desk vp run cat ../show/plot 2>/dev/null || fail "set-up: a new job can read it too"
node=$(on 1 vp ps --json --pid "$(cat home/began)" | jq '.[0].node')
on "$node" vp cluster kill "$node"
finish job 30
try wait 30 on $((node % 4 + 1)) vp wait "$(cat home/began)"
[ "$status" != none ] || fail "set-up: $seen"
! grep -qs plot home/copy ||
	fail "the next attempt read the show's file, in the account $(on $((node % 4 + 1)) vp jobs --json | jq -r 'last.account')"
