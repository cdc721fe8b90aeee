# Frames get their settings on descriptor 3, which -i cannot name: by a here-string, which bash puts in a removed file if it
# is long, and by a "pipe" of Node.js, which is a socket. As with a pipe, `vp resume` renders them with the new settings.
cluster 1
install /dev/stdin shot <<'END'
#!/bin/bash
need -o a sh -c 'head -n 1 <&3 >a' 3<<<"$(cat settings; seq 30000)" || exit
node -e "const need = require('child_process').spawn('need', ['-o', 'b', 'sh', '-c', 'cat <&3 >b'], {stdio: ['ignore', 1, 2, 'pipe']});
	need.on('exit', status => process.exitCode = status);
	need.stdio[3].on('error', () => {}).end(require('fs').readFileSync('settings'))"
END
submit() { vp run --detach --retry 0 ./shot; }
echo old >settings
job=$(submit)
vp wait "$job" || true
echo new >settings
if control; then job=$(submit); else vp resume "$job"; fi
try shot 15 vp wait "$job"
output=$(cat a b | xargs || true) seen+=", and the frames are '$output'"
expect_or_failure 'new new'
