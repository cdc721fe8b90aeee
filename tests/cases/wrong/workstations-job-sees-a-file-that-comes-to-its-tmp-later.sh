# A workstation's job looks for a file in /tmp, which the artist makes once the job has begun. The job sees it, or does not exit 0.
# Control: from a farm machine.
machines 3
workstation
from=$(either 9 1)
start job on $from vp run -c 'echo up; until [ -e made ]; do sleep 0.1; done; if [ -e /tmp/cancel ]; then echo cancelled; else echo published; fi'
within 30 eval 'said job up || ended job'
on $from touch /tmp/cancel
touch made
finish job 20
expect_or_failure "up cancelled"
