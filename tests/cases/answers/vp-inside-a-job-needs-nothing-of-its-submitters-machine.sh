# A job is submitted from a workstation, through a named node and with a ticket that only the workstation has. `vp` works in it on
# every machine, and heeds a cluster that the job names itself. Control: it is submitted on the machine where it stays.
machines 4
workstation
on 9 cp /run/ticket9 /dev/shm/ticket
cat >shot <<'END'
for node; do
	migrate "$node"
	vp nodes --json | jq length
done
VP_CLUSTER=/mnt/none vp nodes 2>/dev/null || echo none
END
if control; then
	try job 30 on 1 vp run --place here shot 1 1 1
else
	try job 30 on 9 env VP_TICKET=/dev/shm/ticket VP_NODE=2 vp run shot 2 3 4
fi
expect 0 '4 4 4 none'
