# A job is queued by `--after`, and its user is then taken out of `allow_users`. It does not begin, and says why. Control: the user stays.
cluster 2
allow() {
	sed -i "/^allow_users/d" /run/cluster/private/node-*.toml
	sed -i "1i allow_users = [\"$1\"]" /run/cluster/private/node-*.toml
	vp cluster reload >/dev/null
}
allow 61102
first=$(vp run --detach --output /dev/null -c 'until [ -e go ]; do sleep 0.1; done')
queued=$(victim vp run --detach --output /dev/null --after "$first" -c ': >ran')
allow "$(either 61101 61102)"
await eval "$(either ! '') victim vp run true 2>/dev/null"
touch go
try queued 20 vp wait "$queued"
if control; then expect 0 ''; else [[ $status = 1 && ! -e ran && $(<queued.err) = *'may not run jobs'* ]] || fail "$seen"; fi
