# A script keeps a connection to a tracker, and reports there when the shot is done. Its needs inherit that, and never use it.
# They spread. Control: it reports to a file.
plan='--cores 2' machines 3
start tracker on 1 python3 -c 'import socket, time; s = socket.create_server(("198.18.0.1", 7999)); print("ready", flush=True); time.sleep(60)'
await said tracker ready
install /dev/stdin shot <<END
#!/bin/bash
exec 3>$(either /dev/tcp/198.18.0.1/7999 report)
for n in 1 2 3; do need -c 2 sh -c 'sleep 2; hostname' & done
wait
echo done >&3
END
try shot 25 on 1 vp run ./shot
[[ $status = 0 && $(sort -u shot.out | wc -l) = 3 ]] || fail "$seen"
