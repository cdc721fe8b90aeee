# "A #! line counts even after a byte-order mark or blank lines." So with -e there, a shot runs up to its first failure,
# and no further. The control has nothing before the #!.
cluster 2
wrong=
for before in '\xef\xbb\xbf' '\n'; do
	for shell in sh bash; do
		printf '%b#!/bin/%s -e\necho rendered\nfalse\necho published\n' "$(either "$before" '')" $shell >shot
		chmod +x shot
		try shot 10 vp run ./shot
		[ "$status: $output" = "1: rendered" ] || wrong+="$before#!/bin/$shell -e gave $status, '$output'; "
	done
done
[ -z "$wrong" ] || fail "$wrong"
