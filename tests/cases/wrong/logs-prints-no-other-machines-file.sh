# Two detached jobs, from two machines, each have `--output /tmp/log`. On the second machine, `vp logs` for the first job prints
# that job's output, or fails. It does not pass the other job's off as that. Control: it is asked on the first machine.
machines 3
first=$(on 1 vp run --detach --output /tmp/log -c 'echo first')
second=$(on 2 vp run --detach --output /tmp/log -c 'echo second')
on 1 vp wait "$first"
on 1 vp wait "$second"
try logs 20 on "$(either 2 1)" vp logs "$first"
expect_or_failure first
