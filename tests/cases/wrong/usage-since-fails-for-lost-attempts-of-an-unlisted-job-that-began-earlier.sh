# Four frames begin before the billing period, and run into it. Then the power fails, so the history lacks them. `vp usage --since` names
# the job and exits with 1, also once the job is no longer listed. Control: it is still listed.
vp cluster up --nodes 3 --cores 2 >/dev/null
job=$(vp run --detach -c 'for f in 1 2 3 4; do need sleep 1000 & done; wait')
sleep 3
since=$(date +%s)
sleep 3
vp cluster kill 1-3,etcd1,etcd2,etcd3
vp cluster up >/dev/null
vp wait "$job" 2>/dev/null || [ $? = 137 ]
sleep 5
# Large records push the job out of the list, as a day would.
for n in {1..10}; do large[n]="LARGE$n=$(openssl rand 90000 | base64 -w0)"; done
for n in $(seq "$(either 30 0)"); do vp wait "$(env "${large[@]}" vp run --detach --output /dev/null --retry 0 true)"; done
control || ! vp jobs "$job" &>/dev/null || fail "set-up: the job is still listed"
try usage 20 bash -o pipefail -c "vp usage --since $since --json | jq 'map(.attempts) | add // 0'"
[ "$status" = 1 ] || expect 0 4
