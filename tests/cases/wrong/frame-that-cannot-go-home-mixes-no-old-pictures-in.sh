# A frame under `need` that empties its output folder in /tmp before it renders leaves no pictures of an earlier run in it.
vp() { if [ "${2:-}" = plan ]; then command vp "$@" --tag 2=gpu; else command vp "$@"; fi; }
machines 2
use_farms_tmp
on 1 sh -c 'mkdir /tmp/out; echo old >/tmp/out/2'
printf '#!/bin/sh\nrm -rf /tmp/out; mkdir /tmp/out; echo new >/tmp/out/1\n' >frame
chmod +x frame
try shot 30 on 1 vp run -c "$(either "need -t gpu" "") ./frame && cat /tmp/out/*"
expect 0 new
