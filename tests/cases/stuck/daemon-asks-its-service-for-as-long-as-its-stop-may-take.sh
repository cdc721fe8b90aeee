# `stop_timeout` is ten minutes, and the unit would kill the daemon after 90 s. A daemon that is told to stop asks its service manager,
# here a mock, for more than ten minutes. Control: the usual `stop_timeout`, which fits in the unit's.
cluster 1
start manager python3 -c '
import socket
manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
manager.bind("/run/notify")
print("ready", flush=True)
print(manager.recv(100).decode(), flush=True)'
await said manager ready
seconds=$(either 600 30)
sed -i "/^stop_timeout/d; 1i stop_timeout = $seconds" "$VP_CLUSTER/private/node-1.toml"
NOTIFY_SOCKET=/run/notify vp cluster restart 1
vp cluster stop 1
has_time() {
	local asked
	asked=$(sed -n 's/^EXTEND_TIMEOUT_USEC=//p' manager.out)
	((${asked:-90000000} > seconds * 1000000))
}
within 15 has_time || fail "the service would kill it before its $seconds s are over"
