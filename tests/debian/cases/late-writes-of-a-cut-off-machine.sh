# A machine is cut off while its frames write pictures in 14 ways, and they are tried again elsewhere. When it comes back, no picture is
# spoiled. Programs of its own that have lost bytes with theirs get a signal, and one that had none unsent goes on.
. /share/inside/late_writes.sh
prepare large plain temporary checkpoint stdout mapping linked tile log in-fsync in-close late-open late-unlink late-rename
for picture in "${pictures[@]}"; do
	[[ $picture =~ /(tile|log)/p$ ]] || continue
	as_ann_on 2 half_frame "living-${BASH_REMATCH[1]}" "$picture" old &
	living+=($!)
done
others=${#living[@]}
artist unsent plain
artist closing in-close
artist sent synced
begin_shot

cut_off
set_stage 2
finish_shot
set_stage 3 2
wait "${living[@]}"
plug_in
judge_after_return

for name in unsent closing; do
	end_artist $name
	[ "$outcome" = "0: $whole" ] || check "the status of the artist's $name file" 135 "${outcome%%:*}"
done
daemons_log | grep SIGBUS
end_artist sent
check "the artist's sent file" "0: $whole" "$outcome"
check 'a new frame there' '0: render4' "$(outcome ann vp run -c 'need -t fourth sh -c "hostname >new; cat new"')"
