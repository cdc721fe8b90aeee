# A job once took a lock on the file server, gave it up, and works on. Its machine's mount stalls. Another job, which has nothing on that
# machine, still gets the lock, or at least its `flock -w` returns. Control: nothing stalls.
machines 3
file_server 1 2 3
await on 2 mountpoint -q files
: >server/lock
start first on 1 vp run --place here -c 'migrate 2; flock files/lock echo unlocked; echo over; sleep 1000'
await said first over
trigger signal STOP view2
try second 15 on 1 vp run --place here -c 'migrate 3; flock -w 2 files/lock echo locked'
signal CONT view2
expect 0 locked
