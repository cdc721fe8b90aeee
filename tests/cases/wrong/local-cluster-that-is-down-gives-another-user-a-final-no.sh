# A cluster on one machine has been stopped. `vp ps` gives a second user 1, as it gives the owner, and does not speak of a farm's
# other machines. Control: the owner asks.
cluster 2
victim vp run true
vp cluster down --keep
try ps 20 $(either victim env) vp ps
[ "$status" = 1 ] || fail "$seen"
