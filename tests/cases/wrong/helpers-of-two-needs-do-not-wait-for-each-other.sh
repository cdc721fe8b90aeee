# Two needs hold the farm's two licences. Each leaves a helper in a session of its own, which then asks for one.
# Both previews are rendered. The control has four licences.
vp cluster up --nodes 2 --cores 4 >/dev/null
vp count nuke "$(either 2 4)" >/dev/null
install /dev/stdin previews <<'END'
#!/bin/bash
sleep 2
need -r nuke=1 echo preview &
wait
END
try job 20 vp run -c "for shot in 1 2; do need -r nuke=1 bash -c 'setsid ./previews &' & done; wait"
expect 0 'preview preview'
