# A machine is declared dead while its frames owe the server nothing. A program outside vproc keeps its unsent bytes.
. /share/inside/late_writes.sh
prepare synced
artist unsent plain
begin_shot
cut_off
finish_shot
plug_in
judge_after_return
end_artist unsent
check "the artist's file" "0: $whole" "$outcome"
