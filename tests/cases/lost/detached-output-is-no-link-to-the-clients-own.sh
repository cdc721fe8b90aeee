# `--output` is a link to /dev/stdout, as logs often are in a container. The job's output arrives, or the job is refused.
# Control: the link leads to a file.
cluster 2
ln -s "$(either /dev/stdout arrived)" second
ln -s second log
try job 20 sh -c 'job=$(vp run --detach --output log -c "echo rendered") && vp wait "$job"'
[[ $status =~ ^[12]$ ]] && ! control || grep -qs rendered arrived job.out || fail "the output is nowhere; $seen"
