# `vp web` is asked about a job whose log is on a server that has stalled. It still shows the farm. Control: no stall.
cluster 2
nfs
job=$(vp run --detach --output nfs/log -c 'echo rendered')
vp wait "$job"
start web vp web --port 8123
await said web token=
token=$(grep -o 'token=[0-9a-f]*' web.out)
ask() { python3 -c 'import sys, urllib.request as web; print(web.urlopen(sys.argv[1]).read())' "http://127.0.0.1:8123/$1$token"; }
stall
try details 10 ask "job?job=$job&"
try farm 10 ask 'farm?'
unstall
[ "$status" = 0 ] || fail "$seen"
shows_log() { [[ $(ask "job?job=$job&") = *rendered* ]]; }
within 20 shows_log || fail "the log is not shown once its server is back"
