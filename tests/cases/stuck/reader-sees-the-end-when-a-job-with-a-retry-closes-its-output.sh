# A job under --retry closes its stdout, and waits for what its reader makes of that output. The reader gets its end of file. Control: no retry.
cluster 2
echo 'seq 3; exec >&-; until [ -s total ]; do sleep 0.1; done' >shot
try job 15 bash -c "vp run $(either '--retry 1' '') shot | wc -l >total; cat total"
expect 0 3
