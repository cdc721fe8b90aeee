# A shot's script is in a folder on the PATH, and is submitted by its name, behind another job. It is rewritten once `vp run --detach`
# has returned. The job runs the text that was submitted. In the control it is named by its path.
cluster 2
mkdir tools
printf '#!/bin/bash\necho submitted\n' | install /dev/stdin tools/shot
vp run --detach --name sim -c 'until [ -e go ]; do sleep 0.1; done' >/dev/null
PATH=$PWD/tools:$PATH vp run --detach --after sim --name render "$(either shot tools/shot)" >/dev/null
printf '#!/bin/bash\necho rewritten\n' >tools/shot
touch go
try job 20 vp wait render
expect 0 ''
try logs 20 vp logs render
expect 0 submitted
