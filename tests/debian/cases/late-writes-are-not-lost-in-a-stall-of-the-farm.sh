# Every coordinator stalls for two leases, while frames have unsent bytes. Their machine sends those, and so need not keep its own programs
# from the file server meanwhile. Then the frames finish.
. /share/inside/late_writes.sh
prepare plain temporary mapping
begin_shot
signal_coordinators() { for n in 1 2 3; do FOLDER=/ on $n systemctl kill --kill-whom main -s "$1" vpd; done; }
signal_coordinators STOP
sleep 25
as_ann_on 4 timeout 15 sh -c "echo mine >${pictures[0]}.own" || fault "the machine's own programs cannot write"
sleep 15
signal_coordinators CONT
set_stage 3
finish_shot
judge_after_return
