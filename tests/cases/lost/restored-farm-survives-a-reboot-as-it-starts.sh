# On a farm, whose etcd speaks TLS, a snapshot is restored on each of the three machines. One of them reboots just after a second member
# has started. The store returns with its data. Control: only its etcd is killed, and started again.
machines 3
folder() { echo "/run/farm/198.18.0.$1/private"; }
ask() { on 1 env -C "$(folder 1)" etcdctl --endpoints "$(jq -r '."advertise-client-urls"' "$(folder 1)/etcd1.json")" --cacert etcd.crt --cert etcd.crt --key etcd.key "$@"; }
ask put /only-record here
ask snapshot save /mnt/backup.db
for n in 1 2 3; do start "down$n" on $n vp cluster down --keep; done
for n in 1 2 3; do await ended "down$n"; done
for n in 1 2 3; do rm -r "$(folder $n)/etcd$n.data"; done
for n in 1 2 3; do on $n vp cluster restore /mnt/backup.db | tail -n 1; done >tokens
[ "$(sort -u tokens | wc -l)" = 1 ] || fail "the machines print different tokens: $(xargs <tokens)"
serve() { start "etcd$1" on "$1" env -C "$(folder "$1")" vp cluster etcd "etcd$1.json"; }
has_begun() { read -r name <"/proc/${pid_of[etcd$1]}/comm" && [[ $name = etcd ]]; }
for n in 1 2 3; do serve $n; done
until has_begun 2 && has_begun 3; do :; done
signal KILL etcd3
sleep 1
trigger on 3 sh -c 'rm /dev/shm/vproc-*-etcd3*' # A reboot empties /dev/shm.
serve 3
has_record() { ask --command-timeout 1s get /only-record 2>/dev/null | grep -qx here; }
within 15 has_record || fail "etcd has no majority: $(grep -h '^vp' etcd?.err | tail -n 1)"
