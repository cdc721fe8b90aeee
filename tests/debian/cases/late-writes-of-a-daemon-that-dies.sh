# A daemon is killed, and systemd starts it again: first with its file server in reach, where only a mapping outlives its program, and
# then in a cut. The last time its warden is killed too.
. /share/inside/late_writes.sh
for trouble in true cut_off 'eval cut_off; FOLDER=/ on 4 pkill -STOP -x vpd-warden'; do
	prepare plain mapping in-close late-rename
	begin_shot
	$trouble
	[ "$trouble" = true ] || { set_stage 2 && sleep 2; }
	FOLDER=/ on 4 sh -c 'kill -KILL $(systemctl show -P MainPID vpd); pkill -KILL -r T -x vpd-warden'
	finish_shot
	plug_in
	judge_after_return
done
