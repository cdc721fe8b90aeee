# `tail -f` ends when its reader has, though it has nothing more to write. Control: plain Linux.
trigger cluster 1
echo line >log
try job 10 bash -c "$(either 'vp run' '') tail -f log | head -n 1"
expect 0 line
