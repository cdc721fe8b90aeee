# Two passes run one program with no --name, so `vp status` calls their frames render.2 and render.2~2. The first is held, and the other
# is done. `vp requeue` of the name that is listed as held renders it, and the job gives 0. In the control the passes have names.
cluster 2
install /dev/stdin render <<'END'
#!/bin/sh
[ "$1" != left/2 ] || [ -e mended ] || exit 1
echo picture >"$1"
END
cat >shot <<END
need --each 1-2 $(either '' '--name left') --hold -o 'left/{}' ./render 'left/{}' &
until [ -e left/1 ]; do sleep 0.1; done
need --each 1-2 $(either '' '--name right') --hold -o 'right/{}' ./render 'right/{}' && wait \$!
END
vp run --detach --name shot shot >/dev/null
is_stuck() { vp status shot --json | jq -e '.[0] | .done == 3 and .held == 1' >/dev/null; }
await is_stuck
touch mended
try requeue 20 vp requeue shot "$(vp frames shot --latest --json | jq -r '.[] | select(.state == "held").name')"
expect 0 ''
try job 20 vp wait shot
expect 0 ''
