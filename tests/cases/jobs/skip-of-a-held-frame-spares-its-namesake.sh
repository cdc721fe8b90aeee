# Two passes run one program with no --name, so `vp status` calls their frames render.2 and render.2~2. It says that render.2 is held,
# and the wrangler skips just that. The other pass's frame 2 is still rendered.
# In the control the passes have names.
cluster 2
install /dev/stdin render <<'END'
#!/bin/sh
[ "$1" != left/2 ] || exit 1
[ "$1" != right/2 ] || until [ -e go ]; do sleep 0.1; done
echo picture >"$1"
END
cat >shot <<END
need --each 1-2 $(either '' '--name left') --hold -o 'left/{}' ./render 'left/{}' &
until [ -e left/1 ]; do sleep 0.1; done
need --each 1-2 $(either '' '--name right') --hold -o 'right/{}' ./render 'right/{}' && wait \$!
END
vp run --detach --name shot shot >/dev/null
is_stuck() { vp status shot --json | jq -e '.[0] | .done == 2 and .held == 1 and .running + .queued == 1' >/dev/null; }
await is_stuck
held=$(vp frames shot --latest --json | jq -r '.[] | select(.state == "held").name')
try skip 20 vp skip shot "$held"
expect 0 ''
touch go
try job 20 vp wait shot
[[ $status = 0 && -e right/2 ]] || fail "after 'vp skip shot $held' the other pass has no frame 2, and $seen"
