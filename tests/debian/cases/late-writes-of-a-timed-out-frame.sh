# One machine's file server stalls, its node lives, and its frames time out. Their next attempt waits until their writes have landed.
. /share/inside/late_writes.sh
prepare plain mapping in-close late-open late-unlink late-rename
begin_shot --on timeout --timeout 60
stall 4
set_stage 2
sleep 75
unstall
finish_shot
judge_after_return
