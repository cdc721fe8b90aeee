# With no `scratch`, a job cannot write in /tmp and has no TMPDIR, and `vp cluster plan` and `vp nodes` say why. Control: the farm has one.
scratch=$(either '' /mnt/scratch) machines 2 2>plan.err
on 1 touch /tmp/own
try job 20 on 1 env TMPDIR=/mnt vp run -c 'ls -A /tmp; touch /tmp/a || touch /var/tmp/a || echo read-only; echo ${TMPDIR+set}.'
expect 0 "$(either "read-only ." set.)"
says() { [ "$(on 2 vp nodes | grep -c 'no .scratch.')" = "$(either 2 0)" ]; }
within 10 says || fail "vp nodes says: $(on 2 vp nodes)"
trigger grep -q 'no --scratch' plan.err
