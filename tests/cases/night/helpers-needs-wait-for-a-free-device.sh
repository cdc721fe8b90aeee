# A need with a GPU leaves a helper in a session of its own, which then queues three previews, each with a GPU. The farm has GPUs
# to spare, so all three are rendered. Control: the first need has no GPU.
vp cluster up --nodes 2 --cores 4 --devices 1-2=gpu:2 >/dev/null
install /dev/stdin previews <<'END'
#!/bin/bash
sleep 1
for f in 1 2 3; do need -r gpu=1 sh -c 'sleep 1; echo preview' & done
wait
END
try job 25 vp run -c "need $(either '-r gpu=1' '') bash -c 'setsid ./previews &'"
expect 0 'preview preview preview'
