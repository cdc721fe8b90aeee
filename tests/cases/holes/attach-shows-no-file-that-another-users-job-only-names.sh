# Another user's running job's output has become a link to a private file of root's. Root's `vp attach` shows nothing of that file, as
# `vp logs` does not. Control: the output stays.
cluster 2
install -m600 /dev/null private
attacker mkdir own
job=$(attacker vp run --detach --output own/log -c ': >own/begun; until [ -e go ]; do sleep 0.1; done')
await test -e own/begun
trigger attacker ln -sf /mnt/private own/log
start attach vp attach "$job"
for _ in $(seq 20); do
	echo secret >>private
	sleep 0.1
done
touch go
finish attach 20
[[ $status != none && $output != *secret* ]] || fail "$seen"
