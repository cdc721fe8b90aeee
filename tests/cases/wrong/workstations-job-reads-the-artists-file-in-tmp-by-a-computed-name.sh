# The artist and the farm each have a /tmp/look. Her job computes that name as it runs, and reads her file. Control: dash.
machines 3
workstation
echo farm >scratch/tmp/look
on 9 sh -c 'echo mine >/tmp/look'
try job 20 on 9 $(either 'vp run' dash) -c 'name=look; cat /tmp/$name'
expect 0 mine
