# As evicted-frame-does-not-go-on-from-a-rush-jobs-preview, but each preview is written at the very moment that the rush job has the room,
# on another machine than the script's. Control: the preview has a file of its own.
plan='--cores 1 --tag 3=far' machines 3
install /dev/stdin render <<'END'
#!/bin/bash
[ "$VP_RESUME" = 1 ] || echo final >picture
cat picture >>begun
until [ -e go ]; do sleep 0.1; done
END
has_begun() { [[ -e begun && $(wc -l <begun) = "$1" ]]; }
on 1 vp run --detach --place here -c 'need -t far -o picture --evict TERM:20 ./render' >/dev/null
for round in {1..8}; do
	await has_begun "$round"
	on 3 vp run --priority 50 -c ': <picture; preview() { echo draft >$0; }; need -t far preview' "$(either picture preview)"
done
await has_begun 9
! grep -q draft begun || fail "the attempts began with $(xargs <begun)"
