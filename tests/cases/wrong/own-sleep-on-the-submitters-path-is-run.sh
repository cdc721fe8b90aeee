# The user has a `sleep` and a `setsid` of their own, early on the PATH with which the job is submitted. Those are the ones that run. Control: dash.
mkdir tools
for tool in sleep setsid; do printf '#!/bin/sh\necho "own %s"\n' $tool | install /dev/stdin tools/$tool; done
trigger cluster 2
try shot 20 env PATH="$PWD/tools:$PATH" $(either 'vp run' dash) -c 'sleep 0; exec setsid true'
expect 0 'own sleep own setsid'
