# The operator runs `vp trace` in a folder that the team shares. A user has left a link there under the default name, vp-trace.json.
# The file to which it leads is not overwritten. Control: there is no link.
cluster 2
mkdir -m 777 team
(umask 077; echo precious >roots)
trigger attacker ln -s /mnt/roots team/vp-trace.json
try trace 10 env -C team vp trace
[ "$(cat roots)" = precious ] || fail "root's file now begins '$(head -c 30 roots)'; $seen"
