# A finished job's record in etcd is damaged while the farm is stopped. `vp wait` says so, and gives neither 0 nor "no such job".
# The bytes are kept. Control: the record is left alone.
cluster 3
job=$(vp run --detach -c 'exit 0')
vp wait "$job"
key=$(store get --prefix "/vproc/jobs/$job." --keys-only)
with_store_alone trigger store put "$key" damaged >/dev/null
vp cluster up >/dev/null
try job 30 vp wait "$job"
if control; then
	expect 0 ''
else
	[[ $status != 0 && $(<job.err) = *"cannot be read"* ]] || fail "$seen"
	[ "$(store get --prefix /vproc/unreadable/ --print-value-only)" = damaged ] || fail "the bytes are gone"
fi
