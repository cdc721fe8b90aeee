# Frames on three machines append to one log. No line is lost, whatever the log is called.
plan='--cores 1' machines 3
caching='' locking='' file_server 1 2 3
install /dev/stdin shot <<'END'
#!/bin/bash
: >"$1"
for frame in 1 2 3; do
	need bash -c 'exec >>"$0"; for line in {1..100}; do echo $line; sleep 0.01; done' "$1" &
done
wait
END
log="shots ($(either deleted omitted))"
try shot 40 on 1 vp run ./shot "files/$log"
output=$(wc -l <"server/$log") seen+=", and the log has $output lines of 300"
expect_or_failure 300
