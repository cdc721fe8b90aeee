# A farm uses the operator's own etcd, with a client certificate from the operator's own authority in etcd.crt and etcd.key, beside
# the credentials. The secret is changed. The operator's key must not be destroyed, and the farm goes on starting jobs.
# Control: the two files have other names.
name=$(either etcd client)
mkdir -m 700 etc && cd etc
certificate() {
	openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout "$1.key" -subj "/CN=$1" -out "$1.csr"
	openssl x509 -req -in "$1.csr" -CA ca.crt -CAkey ca.key -days 9 -extfile <(echo subjectAltName=IP:127.0.0.1) -out "$1.crt"
} 2>/dev/null
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout ca.key -subj /CN=studio -out ca.crt 2>/dev/null
certificate server
certificate "$name"
cp "$name.key" /mnt/original.key
own_etcd() {
	start etcd etcd --data-dir data --listen-client-urls https://127.0.0.1:2379 --advertise-client-urls https://127.0.0.1:2379 \
		--cert-file server.crt --key-file server.key --trusted-ca-file ca.crt --client-cert-auth
}
own_etcd
vp cluster credentials credentials
printf '%s\n' 'node = 1' 'address = "127.0.0.1:7400"' 'credentials = "credentials"' "folder = \"$VP_CLUSTER\"" '[etcd]' \
	'endpoints = ["https://127.0.0.1:2379"]' 'ca = "ca.crt"' "certificate = \"$name.crt\"" "key = \"$name.key\"" >vpd.toml
start node vpd --config vpd.toml
await vp run -c : 2>/dev/null
for step in 1 2 3; do
	try rekey 10 vp cluster rekey /mnt/etc
	[ "$status" = 0 ] || fail "$seen"
	signal HUP node
	await sh -c "[ \$(grep -c 'reloaded the' node.err) = $step ]"
done
signal TERM etcd
finish etcd 10
own_etcd
try job 15 vp run -c 'echo works'
cmp -s "$name.key" /mnt/original.key || fail "the operator's key has been overwritten; $seen"
expect 0 works
