# A frame's picture is removed after the shot has ended. `vp status` does not give 0 with that frame done. In the control it stays.
cluster 1
vp run --detach --name shot need --each 1-2 --name beauty -o 'out/{}' touch 'out/{}' >/dev/null
vp wait shot
trigger rm out/2
try look 20 vp status shot --json
[[ $status != 0 || $(jq '.[0].done' look.out) = "$(either 1 2)" ]] || fail "$seen"
