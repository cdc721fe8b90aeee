# The file server's mounts keep locks to themselves. Six workers of one job take turns at `(flock 9; ...) 9>>log` there.
# Another job, on another machine, does the same and gets its turn. Control: the server keeps the locks.
machines 3
locking=$(either local_lock=all '') file_server 1 2 3
start busy on 1 vp run --place here -c 'migrate 2; for i in 1 2 3 4 5 6; do (until [ -e over ]; do (flock 9; sleep 0.05) 9>>files/log; sleep 0.02; done) & done; echo go; wait'
await said busy go
sleep 0.5
try other 30 on 1 vp run --place here -c 'migrate $1; (flock -w 10 9 && echo locked) 9>>files/log' x 3
touch over
expect 0 locked
