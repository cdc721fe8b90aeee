# A user makes the folder `history` before the farm does, and the history is kept all the same. Then its files are `nobody`'s, as on a server that
# squashes root, and that user adds a line, changes one, and removes a job that is no longer listed. Each is named, and nothing forged is shown.
# Nor does a link of that user's get a client one of root's files. Control: nobody meddles.
mkdir -m 1777 scratch
up() { vp cluster up --nodes 3 --scratch /mnt/scratch >/dev/null; }
nobody() { trigger setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
# As on a workstation that lacks the folder.
afar() { unshare --mount sh -c 'mount -t tmpfs none scratch && exec "$@"' - "$@"; }
shot() {
	job=$(vp run -c 'echo $$; need true; need true')
	within 20 compgen -G "scratch/history/$job/*.end" >/dev/null || fail "the history has not been written: $(ls -l scratch)"
}
up
trigger attacker mkdir scratch/history
shot
first=$job
vp cluster restart 1 2 3 >/dev/null
shot
second=$job
shot
third=$job
chown -R 65534 scratch/history
try sound 20 vp usage --since 1h
[ "$status" = 0 ] && [ ! -s sound.err ] || fail "$seen"

file=$(echo scratch/history/"$third"/*.jsonl)
nobody sh -c 'sed -n "1 { s/\"pid\":[0-9]*/\"pid\":9/; s/\"true\"/\"forged\"/; p }" "$0" >>"$0"' "$file"
for from in env afar; do
	try added 20 $from vp frames "$third"
	[[ $status = "$(either 1 0)" && $output != *forged* && $(grep -c 'done' added.out) = 2 ]] || fail "$from: $seen"
done
nobody sed -i 's/"true"/"forged"/' "$file"
try changed 20 vp frames "$third"
[[ $status = "$(either 1 0)" && $output != *forged* ]] || fail "$seen"

for pair in "$second $first" "$third $second"; do
	read -r later earlier <<<"$pair"
	[ "$(jq .after.job scratch/history/"$later"/*.end)" = "$earlier" ] || fail "job $later does not name the one before it"
done

echo '{"pid":9,"command":"secret"}' >private
chmod 600 private
nobody mkdir scratch/history/77
nobody ln -s /mnt/private scratch/history/77/1.1.jsonl
try linked 20 afar vp frames 77
[[ $status != 0 && $output != *secret* ]] || fail "$seen"
nobody rm -r scratch/history/77

# A new cluster has no record of these jobs, and believes their files because they are root's.
vp cluster down >/dev/null
rm -r "scratch/history/$third"
chown -R 0 scratch/history
trigger rm -r "scratch/history/$first"
up
try removed 20 vp usage --since 1h
[ "$status" = "$(either 1 0)" ] && { control || grep -q "job $first: it ended at .* is not in the history" removed.err; } || fail "$seen"
