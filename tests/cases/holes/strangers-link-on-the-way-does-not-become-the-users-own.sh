# A link that another user has planted in /tmp does not become the user's own because a vsh command has written through it.
vp() { if [ "${2:-}" = plan ]; then command vp "$@" --tag 2=gpu; else command vp "$@"; fi; }
machines 2
use_farms_tmp
mkdir -m 777 elsewhere
on "$(either 2 1)" attacker ln -s /mnt/elsewhere /tmp/out
echo 'echo pixels >/tmp/out/picture' >frame
chmod +x frame
try shot 30 on 1 victim vp run -c "$(either "need -t gpu" "") ./frame"
[ -z "$(on 1 find /tmp -type l -user 61102)" ] || fail "the link is now the user's own; $seen"
