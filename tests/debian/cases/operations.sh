# "Upgrade" and "Replace an etcd member" in docs/operations.md, under a running job.
folder /v4
begin -c 'migrate 2; exec bash -c "exec 3>>log; echo before >&3; echo \$\$; read; echo after >&3; cat log"'
export FOLDER=/
for n in 2 3 4; do
	on $n sh -c "dpkg --install /var/tmp/vproc.deb && vp drain $n && systemctl restart vpd"
	check "the upgrade of node $n" 0 $?
	await all_up
done
on 3 sh -c 'systemctl stop vproc-etcd && rm -rf /var/lib/vproc/etcd && systemctl start vproc-etcd'
await on 3 etcdctl --endpoints https://198.18.0.3:7400 --cacert /etc/vproc/etcd.crt --cert /etc/vproc/etcd.crt --key /etc/vproc/etcd.key put /probe 1
on 2 systemctl stop vproc-etcd
finish
check 'the job, which ends with the new member in the majority' '0: before after' "$ended"
on 2 systemctl start vproc-etcd
