# A script holds a lock on a file, as `flock` users do. `vp drain --deadline 3` empties its node in time, "whatever that takes",
# and gives 0. Control: the file is open but not locked.
cluster 5
VP_NODE=1 start job vp run --place here -c "migrate 2; exec 3>lock; $(either 'flock 3' :); echo begun; sleep 100"
await said job begun
try drain 15 vp drain --deadline 3 2
expect 0 ""
