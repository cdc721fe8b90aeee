# `--output` names a link to a file that is yet to be made in the artist's own /tmp. The job is refused, as it is if that
# file exists, or else `vp logs` has its output. The control's link leads to a shared folder.
machines 2
ln -s "$(either /tmp /mnt)/tonight.log" shot.log
try job 10 on 1 vp run --detach --output shot.log -c 'echo rendered'
if [ "$status" = 0 ]; then try logs 10 on 1 sh -c "vp wait $output && vp logs $output"; fi
expect_or_failure rendered 'a job sees the farm.s /tmp'
