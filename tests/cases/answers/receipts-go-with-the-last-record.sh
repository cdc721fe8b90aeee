# A job's receipts stay while it can be resumed, and are removed when the record of its last attempt expires. Here that is because
# its user's later records, which keep large environments, take all that one user may have. Control: there are no later ones.
cluster 3
receipts() { compgen -G '/var/tmp/.vp-receipts-*'; }
job=$(vp run --detach --retry 1 need -o out touch out)
vp wait "$job"
vp wait "$(vp resume "$job")" 2>/dev/null
[ -n "$(ls "$(receipts)")" ] || fail "the job has no receipt"
mapfile -t large < <(head -c 900000 /dev/urandom | base64 -w 120000 | awk '{ print "V" NR "=" $0 }')
for _ in {1..20}; do trigger eval 'vp wait "$(env "${large[@]}" vp run --detach --retry 1 --output /dev/null true)"'; done
if control; then receipts; else within 20 eval '! receipts' || fail "the receipts are left, and vp jobs has $(vp jobs "$job" 2>&1)"; fi
