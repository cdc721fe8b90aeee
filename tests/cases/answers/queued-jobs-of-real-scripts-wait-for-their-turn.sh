# The farm is full. An artist submits more detached bash scripts than `user_agents` lets run, and more that open files of their own before they
# queue. Those that must wait say so. All render once there is room, and their logs are whole. Control: the usual limit.
vp cluster up --nodes 2 --cores 2 >/dev/null
vp cluster down --keep
trigger sed -i '1i user_agents = 3' "$VP_CLUSTER"/private/node-?.toml
vp cluster up >/dev/null
busy=$(vp run --detach -c 'need -c 2 sleep 600 & need -c 2 sleep 600 & wait')
is_full() { vp nodes --json | jq -e 'all(.cores_held == 2)' >/dev/null; }
await is_full
printf 'one\ntwo\n' >list
script='exec 3<list; read -r line <&3; /bin/echo $line; need cat <&3; /bin/echo three'
for n in $(seq 20); do
	victim vp run --detach -o "bash$n.log" bash -c "$script"
	victim vp run --detach -o "vsh$n.log" -c "$script"
done >accepted
control || within 10 listed 'any(.why // "" | contains("fewer jobs running programs"))' || fail "no job says that it waits"
vp kill --job "$busy"
try ends 60 victim xargs -a accepted -n 1 vp wait
expect 0 ''
for log in {bash,vsh}{1..20}.log; do [ "$(paste -sd' ' "$log")" = 'one two three' ] || fail "$log has '$(paste -sd' ' "$log")'"; done
