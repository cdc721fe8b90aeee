# Detached jobs are given a list in the submitter's own /tmp, a removed one, and one that is changed before a later attempt.
# Each has that list or fails. A job that reads nothing is retried as usual, and a long list arrives whole.
machines 2
cat >submit <<'END'
judge() { if vp wait "$1"; then cat got; else echo "$2"; fi; }
copy() { vp run --detach --retry 0 -c 'cat >got'; }
own=$(mktemp)
echo own >"$own"
judge "$(copy <"$own")" own
echo removed >list
{ rm list; judge "$(copy)" removed; } <list
echo old >list
job=$(copy <list)
vp wait "$job"
echo new >list
vp resume "$job" >/dev/null
judge "$job" old
vp wait "$(vp run --detach need --retry 1 --on fail sh -c '[ "$VP_ATTEMPT" = 2 ]' <"$own")"
seq 50000 >list
vp wait "$(copy <list)"
cmp list got
END
try submit 20 on 1 sh -e submit
expect 0 'own removed old'
