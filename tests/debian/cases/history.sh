# The server squashes root, and the history is not nobody's. It is there before any user can take its name. If it is nobody's, its lines are believed for their
# seals, and one that has been changed is not.
folder /v4
history=/export/v4/scratch/history
check "the folder's owner" 65533 "$(stat -c %u $history)"
job=$(ann vp run -c 'echo $$; for f in 1 2 3; do need true; sleep 1; done')
await compgen -G "$history/$job/*.end"
frames() {
	local rows
	rows=$(ann vp frames "$job" --json)
	echo "$?: $(jq -c 'map(.command)' <<<"$rows")"
}
check 'the frames' '0: ["true","true","true"]' "$(frames)"
file=$(echo "$history/$job"/*.jsonl)
check "the file's owner" 65533 "$(stat -c %u "$file")"
chown -R nobody "$history/$job"
sed -i '1 s/"true"/"fake"/' "$file"
is_refused() { [ "$(frames)" = '1: []' ]; }
within 100 is_refused || fault "with a changed line: $(frames)"
sed -i '1 s/"fake"/"true"/' "$file"
chown -R 65533 "$history/$job"
