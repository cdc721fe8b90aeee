# A frame holds a lock on NFS 4, and has unsent bytes, when its machine is cut off. The lock is free once the machine is back.
. /share/inside/late_writes.sh
mounts=/v4
prepare locked
begin_shot
as_ann_on 2 half_frame probe "${pictures[0]}" new && fault 'set-up: the frame holds no lock'
cut_off
finish_shot
plug_in
judge_after_return
within 30 as_ann_on 2 half_frame probe "${pictures[0]}" new || fault 'the lost frame still holds its lock'
