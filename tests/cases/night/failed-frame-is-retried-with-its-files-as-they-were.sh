# A real program fails twice on the very node where its files were opened. Its third attempt reads all its input, and its output
# has nothing of the others'. A log that is appended to has all three, and a list that it does not read is no obstacle.
# One that has read from a pipe is not tried again. Control: it fails only once.
cluster 1
cat >frame <<SHOT
#!/usr/bin/python3
import os, sys
attempt = os.environ["VP_ATTEMPT"]
print(sys.argv[1] if sys.argv[1:] else sys.stdin.read().strip(), attempt)
sys.exit(attempt != "$(either 3 2)")
SHOT
chmod +x frame
echo scene >in
cat >shot <<'SHOT'
need --retry 2 --on fail ./frame <in >out && cat out
need --retry 2 --on fail ./frame log >>"log$1" && tail -n 2 "log$1"
printf 'a\nb\n' | while read -r name; do need --retry 2 --on fail ./frame "$name" >out && cat out; done
SHOT
last=$(either 3 2)
for shell in vsh bash; do
	try "$shell" 20 vp run "$shell" shot "$shell"
	expect 0 "scene $last log $((last - 1)) log $last a $last b $last"
	grep -q 'tried again after it failed' "$shell.err" || fail "the retries were not announced"
	try piped 20 vp run "$shell" -c 'echo scene | { need --retry 2 --on fail ./frame; }'
	[ "$status: $output" = '1: scene 1' ] || fail "an attempt had read from a pipe, and $seen"
done
