# A job sees every file that was closed before it began, and a script sees the work of a job that it has waited for.
for mount in $mounts; do
	folder "$mount" && install /share/inside/changes .
	ann ./changes prepare
	ann vp run need -t second ./changes glance
	ann ./changes change
	check "the artist's changes, on $mount" '0: missed nothing' "$(outcome ann vp run need -t second ./changes look)"

	for shell in vsh bash; do
		folder "$mount" && install /share/inside/changes .
		check "after vp wait in $shell, on $mount" '0: missed nothing' "$(outcome ann timeout 200 vp run $shell -c \
			'. ./changes; prepare; glance; vp wait "$(vp run --detach need -t second ./changes change)"; look')"
	done
done
