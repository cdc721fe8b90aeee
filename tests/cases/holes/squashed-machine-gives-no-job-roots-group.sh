# On a machine where root is squashed, a user with root's group, as in `docker run --user 1000`, starts a job. As over NFS, the job cannot
# read what only that group may. It keeps its user and its other groups. Control: the caller does not have root's group.
cluster 2
sed -i '1i root_squash = true' "$VP_CLUSTER"/private/node-2.toml
vp cluster restart 2 >/dev/null
(umask 027; echo precious >roots)
try job 10 env VP_NODE=2 setpriv --reuid 61101 --regid "$(either 0 61101)" --groups "$(either 0,77 77)" \
	vp run sh -c 'cat roots 2>/dev/null; id -u; id -G | grep -ow 77'
expect 0 "61101 77"
