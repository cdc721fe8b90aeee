# `vp logs` of another user's job does not print a file of the caller's that only the caller's own group may read and write, as under umask 007,
# if that user has linked the job's output to it. In the control the file's mode is 600.
cluster 2
victim sh -c "umask $(either 007 077) && echo private >diary"
attacker mkdir shot
job=$(attacker vp run --detach --output shot/log echo rendered)
vp wait "$job"
attacker ln -sf /mnt/diary shot/log
! attacker cat diary || fail "set-up: the file is not private"
try logs 10 victim vp logs "$job"
! said logs private || fail "$seen"
