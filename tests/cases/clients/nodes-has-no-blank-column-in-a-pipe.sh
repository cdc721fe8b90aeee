# A script reads `vp nodes` with awk. A node with no tags and no devices has a word in each column. The control asks for none of those.
cluster 1
try nodes 10 vp nodes -o "$(either tags=,devices=,devices_held= cores=,memory=,state=),node="
[ "$(awk '{ print $4 }' nodes.out)" = 1 ] || fail "$seen"
