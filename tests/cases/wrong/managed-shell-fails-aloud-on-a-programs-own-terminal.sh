# Under `script`, vsh cannot write to /dev/tty, and says so. Control: dash can.
cluster 1
try job 20 vp run script -qec "$(either vsh dash) -c 'printf prompt >/dev/tty'" /dev/null
expect_or_failure prompt 'cannot create /dev/tty'
[[ $status = 0 || $output = *'cannot create /dev/tty'* ]] || fail "$seen"
