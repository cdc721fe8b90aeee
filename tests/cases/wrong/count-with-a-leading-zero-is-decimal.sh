# `vp count nuke 010` sets ten, as 010 means ten to `vp priority`, `vp limit` and `vp share`.
# The control has no leading zero.
cluster 2
try count 20 bash -o pipefail -c "vp count nuke $(either 010 10) --json | jq '.[0].count'"
expect 0 10
