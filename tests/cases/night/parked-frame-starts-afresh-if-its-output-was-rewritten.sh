# A frame is parked for a rush job, which renders a preview of that same frame. The two never run together. The parked one must not
# go on writing into the middle of the preview, and get a receipt for the mixture. Control: the preview has a file of its own.
vp cluster up --nodes 1 --cores 1 >/dev/null
cat >render <<'END'
#!/bin/bash
exec 3>"$2"
echo "$1" >&3
until [[ $1 = draft || -e go ]]; do sleep 0.1; done
echo "$1" >&3
END
chmod +x render
job=$(vp run --detach --retry 2 -c 'need --retry 2 --evict park -o picture ./render final picture')
await test -s picture
try rush 30 vp run --priority 50 -c 'need -o $0 ./render draft $0' "$(either picture preview)"
expect 0 ''
touch go
try wait 20 vp wait "$job"
try resumed 20 vp wait "$(vp resume "$job")"
expect 0 ''
[ "$(xargs <picture)" = 'final final' ] || fail "even after vp resume, the status is 0 and the picture is '$(xargs <picture)'"
