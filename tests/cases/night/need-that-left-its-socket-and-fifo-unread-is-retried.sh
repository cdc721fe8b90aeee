# A need has a socket of Node.js as stdin, or a named FIFO on descriptor 3, and reads neither. It is tried again when it fails.
cluster 2
install /dev/stdin render <<END
#!/bin/sh
[ "\$VP_ATTEMPT" -ge $(either 2 1) ] && echo rendered
END
cat >shot.js <<'END'
process.stdout.write(require('child_process').execSync('need --retry 1 --on fail ./render'));
END
mkfifo list
try shot 15 vp run -c 'node shot.js && { echo a >list & need --retry 1 --on fail ./render 3<list; }'
expect 0 'rendered rendered'
