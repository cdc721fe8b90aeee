# Every machine has a /tmp/.look. A workstation's job that names it in pieces reads the artist's, or does not exit 0. Control: from a farm machine.
machines 3
workstation
from=$(either 9 1)
for n in 1 2 3; do on $n sh -c 'echo farm >/tmp/.look'; done
on $from sh -c 'echo mine >/tmp/.look'
try job 20 on $from vp run -c 'name=.look; cat /tmp/$name'
expect_or_failure mine
