# An artist who is in `allow_users` leaves, and her account is removed. The farm runs on. After the next power cut it starts, and serves the others.
# Control: her account stays.
machines 3
{ cat /etc/passwd; echo 'ada:x:1500:1500::/mnt:/bin/sh'; } >passwd
for n in 1 2 3; do
	on $n mount --bind passwd /etc/passwd
	sed -i '1i allow_users = ["ada", "nobody"]' /run/farm/198.18.0.$n/private/node-$n.toml
	on $n vp cluster restart $n >/dev/null
done
await all_up 3
trigger cp /etc/passwd passwd
on 1 vp run true
for n in 1 2 3; do on $n vp cluster kill $n >/dev/null; done
for n in 1 2 3; do start "up$n" on $n vp cluster up --timeout 20; done
for n in 1 2 3; do
	finish "up$n" 30
	[ "$status" = 0 ] || fail "$seen"
done
try job 30 on 1 vp run echo served
expect 0 served
