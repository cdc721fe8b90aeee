# Three wrappers finish their pictures, and leave something harmless behind: a producer of which they wanted only the first line, a
# filter of stderr that matches nothing, and a watchdog's sleep, which `vp kill` ends with the job. `vp resume` skips all three.
# Control: they leave nothing.
vp cluster up --nodes 2 --cores 8 >/dev/null
install /dev/stdin render <<'END'
#!/bin/bash
echo "$1" >>runs
case $1$CONTROL in
head) read -r version < <(echo 4.2; sleep 1; /bin/echo copyright) ;;
filter) exec 2> >(grep -i error >&2) ;;
watchdog) (sleep 100; kill $$) & sleep 0.3; kill $! ;;
esac
echo picture >"$1"
END
job=$(vp run --detach --retry 0 -c 'for f in head filter watchdog; do need -o $f ./render $f; done; : >done.$VP_ATTEMPT; sleep 100')
await test -e done.1
sleep 2
vp kill --job "$job"
vp wait "$job" || true
: >runs
vp resume "$job"
await test -e done.2
[ ! -s runs ] || fail "rendered again: $(xargs <runs)"
