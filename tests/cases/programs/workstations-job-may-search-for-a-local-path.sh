# A workstation's job has a name in /tmp only as a pattern, or as a template for its own scratch. It runs. Control: from a farm machine.
machines 3
workstation
echo 'x /tmp/foo' >log
from=$(either 9 1)
try job 20 on $from vp run grep -c /tmp/foo log
expect 0 1
try job 20 on $from vp run sed s,/tmp/foo,bar, log
expect 0 "x bar"
try job 20 on $from vp run -c 'f=$(mktemp /tmp/x.XXXXXX); echo a >$f; cat $f; rm $f'
expect 0 a
