# An attempt reads its scene from a "pipe" of Node.js on descriptor 3, which is a socket, and fails. As with any pipe, there is
# then no retry and the job fails. It does not render an empty scene and succeed.
cluster 1
install /dev/stdin render <<END
#!/bin/sh
lines=\$(wc -l <&3)
[ "\$VP_ATTEMPT" -ge $(either 2 1) ] && echo "rendered \$lines"
END
cat >shot.js <<'END'
const need = require('child_process').spawn('need', ['--retry', '1', '--on', 'fail', './render'], {stdio: ['ignore', 1, 2, 'pipe']});
need.on('exit', status => process.exitCode = status);
need.stdio[3].end('a\nb\n');
END
try shot 15 vp run node shot.js
expect_or_failure 'rendered 2' 'its streams cannot be put back'
