# A list is replaced once it has been redirected to a detached job. The job reads the old one, as it would under nohup.
cluster 1
echo old >list
echo new >new
job=$({ trigger mv new list; vp run --detach -c 'cat >got'; } <list)
try shot 15 vp wait "$job"
output=$(cat got || true)
expect 0 old
