# When a script's machine is lost, a one-line shot, or a script with --overlap, goes on at once. Frames that ran on are not rendered again.
. lib/lost_script.sh

for way in 'submit --retry 3 need' 'submit --retry 3 need --retry 2' 'in_foreground --retry 2 need'; do
	$way --each 1-8 -o 'out/{}' ./render {}
	for runs in 6 7; do
		lose_script
		within 30 have_begun $runs || fail "no frame has begun in the room that came back: $(vp ps)"
	done
	is_whole 8 10
done
finish client 30
[ "$status: $(sort client.out | paste -sd' ')" = "0: $(printf 'done %s\n' {1..8} | paste -sd' ')" ] || fail "$seen"

# Its second attempt names the pictures only by their folder.
cat >shot <<'END'
#!/bin/bash
if [ "$VP_ATTEMPT" = 1 ]; then need --each 1-5 -o 'out/{}' ./render {}; fi
echo "attempt $VP_ATTEMPT" >>began
need -i out -o comp sh -c 'cat out/* >comp'
END
chmod +x shot
submit --retry 1 --overlap ./shot
lose_script
within 30 have_begun 6 || fail "the second attempt has not begun: $(vp ps)"
await listed 'any(.why // "" | contains("earlier attempt"))'
touch go
try shot 60 vp wait "$job"
expect 0 ''
[ "$(grep -c rest comp)" = 4 ] || fail "the composite was made before four frames had ended: $(paste -sd' ' comp)"
