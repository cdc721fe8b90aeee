# `need -t gpu render` runs inside a need that asked for no tag. `vp migrate` takes it to no other kind of node, and
# nor does a drain. Control: the outer need has the tag.
vp cluster up --nodes 4 --cores 4 --memory 1G --tag 3-4=gpu >/dev/null
start job vp run -c 'frame() { migrate 4 && need -t gpu sleep 600; :; }; need $1 frame & wait' vsh "$(either '' '-t gpu')"
await listed 'any(.command == "sleep 600" and .node == 4)'
render=$(vp ps --json | jq '.[] | select(.command == "sleep 600").pid')
try move 20 vp migrate "$render" 1
[ "$status" = 1 ] || fail "to a node with no such tag, $seen"
try drain 30 vp drain 4
[ "$status" = 0 ] || fail "$seen"
listed "any(.pid == $render and .node == 3)" || fail "the drain took the renderer to a node with no such tag"
