# A script submits two thousand jobs, and then waits for the first. It gets that job's status. Control: it submits twenty.
# Time limit: 150 s
cluster 1
first=$(vp run --detach --output /dev/null -c 'exit 7')
seq "$(either 2000 20)" | xargs -P 4 -I{} vp run --detach --output /dev/null -c : >/dev/null
sleep 2
try end 10 vp wait "$first"
expect 7 ''
