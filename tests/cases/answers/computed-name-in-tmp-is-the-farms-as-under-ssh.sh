# The artist and the farm each have a /tmp/look. Her job computes that name, and reads the farm's, and `vp run` warns her.
# The control runs the same text on a machine of the farm, as ssh would.
machines 3
workstation
echo farm >scratch/tmp/look
on 9 sh -c 'echo mine >/tmp/look'
use_farms_tmp
try job 20 on $(either '9 vp run' '1 dash') -c 'name=look; cat /tmp/$name'
expect 0 farm
control || grep -q /tmp/look job.err || fail "no warning: $seen"
