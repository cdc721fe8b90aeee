# `vp logs` of another user's job does not print the caller's own private file, to which that user has linked the job's output.
# A wrangler would paste it into a reply. `vp web` refuses such a file too. In the control the output stays.
cluster 2
victim sh -c 'umask 077 && echo private >diary'
attacker mkdir shot
job=$(attacker vp run --detach --output shot/log echo rendered)
vp wait "$job"
trigger attacker ln -sf /mnt/diary shot/log
try logs 10 victim vp logs "$job"
! said logs private || fail "$seen"
! control || expect 0 rendered
