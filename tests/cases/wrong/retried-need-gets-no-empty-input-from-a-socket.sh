# Node.js gives a child a socket pair where others give a pipe. An attempt reads its scene from there, and its node fails.
# As with a pipe, there is then no retry and the job fails. It does not render an empty scene and succeed.
vp cluster up --nodes 3 --tag 2-3=far >/dev/null
install /dev/stdin render <<'END'
#!/bin/sh
lines=$(wc -l)
[ "$VP_ATTEMPT" != 1 ] || { vsh -c whereami >place; until [ -e go ]; do sleep 0.1; done; }
echo "rendered $lines"
END
cat >shot.js <<'END'
const need = 'need -t far --retry 1 ./render';
process.stdout.write(require('child_process').execSync(need, {input: 'a\nb\n'}));
END
start shot env VP_NODE=1 vp run node shot.js
await test -s place
trigger vp cluster kill "$(cat place)"
touch go
finish shot 25
expect_or_failure 'rendered 2'
