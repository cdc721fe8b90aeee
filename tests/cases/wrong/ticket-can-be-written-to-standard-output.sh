# `ssh render1 vp cluster ticket /dev/stdout >ticket` gives a ticket, or an error. It does not replace the link.
# A link of the case's own stands for /dev/stdout.
cluster 1
ln -s /proc/self/fd/1 stdout
try ticket 10 vp cluster ticket "$(either stdout plain)"
[ -L stdout ] || fail "the link is now a regular file with root's ticket; $seen"
