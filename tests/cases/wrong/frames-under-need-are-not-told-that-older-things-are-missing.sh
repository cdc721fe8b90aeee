# Under `need`, a vsh script finds the artist's folder in /tmp and a real shell her file, or else the job fails.
vp() { if [ "${2:-}" = plan ]; then command vp "$@" --tag 2=gpu; else command vp "$@"; fi; }
machines 2
use_farms_tmp
on 1 sh -c 'mkdir /tmp/cache; echo scene >/tmp/override'
printf '[ ! -d /tmp/cache ] || echo found\n' >managed
printf '#!/bin/bash\n[ ! -e /tmp/override ] || echo found\n' >real
chmod +x managed real
for frame in managed real; do
	try shot 30 on 1 vp run -c "$(either "need -t gpu" "") ./$frame"
	expect 0 found
done
