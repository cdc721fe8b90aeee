# Twelve restores of etcd under work, with machines that return: see lib/restore_night.sh. Control: one restore.
# Time limit: 900 s
. lib/restore_night.sh
restore_night 1 "$(either 12 1)"
