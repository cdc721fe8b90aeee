# Machine 4's firewall is reloaded while it is cut off, so its lost frames' bytes are sent when it returns. They miss the retry's pictures,
# which are new files, since their need names them with -o.
. /share/inside/late_writes.sh
prepare plain mapping in-close
begin_shot "${pictures[@]/#/-o }"
cut_off
finish_shot
FOLDER=/ on 4 nft flush ruleset
plug_in
judge_after_return
