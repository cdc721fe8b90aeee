# A tool is installed on the job's first machine only. Bash on another machine can run it, whether its first line is
# `#!/usr/bin/env bash` or `#!/bin/bash`.
machines 2
on 1 mount -t tmpfs tmpfs /opt
printf '#!%s\necho rendered\n' "$(either '/usr/bin/env bash' /bin/bash)" | on 1 install /dev/stdin /opt/render
try shot 15 on 1 vp run -c 'migrate 2; bash -c /opt/render'
expect 0 rendered
