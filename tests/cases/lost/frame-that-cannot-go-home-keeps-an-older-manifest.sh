# A frame under `need` adds its number to a list in /tmp that an earlier run left, and begins a new list if there is none. It does
# not wipe the earlier entries. One program reads the list, and another writes it.
vp() { if [ "${2:-}" = plan ]; then command vp "$@" --tag 2=gpu; else command vp "$@"; fi; }
machines 2
use_farms_tmp
printf '#!/bin/sh\nlist=$(cat /tmp/done 2>/dev/null); echo $list $1 >/tmp/done\n' >frame
chmod +x frame
for run in 1 2; do try shot 30 on 1 vp run -c "$(either "need -t gpu" "") ./frame $run"; done
list=$(on 1 cat /tmp/done)
[[ "$status: $list" = "0: 1 2" || ($status != 0 && $list = 1) ]] || fail "the list is now $list; $seen"
