# `vp frames J --state held` lists the job's held frames. It does not give 0 with an empty list.
# The control adds --latest.
cluster 2
vp run --detach --name shot need --each 1-2 --name beauty --hold false >/dev/null
are_held() { vp status shot --json | jq -e '.[0].held == 2' >/dev/null; }
await are_held
more=()
! control || more=(--latest)
try frames 20 vp frames shot --state held -o name= "${more[@]}"
expect 0 'beauty.1 beauty.2'
