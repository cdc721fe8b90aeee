# The farm is full, and an artist submits 20,000 detached jobs. All are accepted, and once there is room each writes its line to its own log.
# Control: 100 jobs.
# Time limit: 1800 s
vp cluster up --nodes 2 --cores 8 >/dev/null
busy=$(vp run --detach -c 'need -c 8 sleep 3000 & need -c 8 sleep 3000 & wait')
is_full() { vp nodes --json | jq -e 'all(.cores_held == 8)' >/dev/null; }
await is_full
jobs=$(either 20000 100)
mkdir -m 777 logs
seq "$jobs" | victim env -C logs xargs -P 8 -I{} vp run --detach -c 'need /bin/echo frame {}' >accepted
echo "accepted after $SECONDS s" >&2
vp kill --job "$busy"
have_written() { sleep 2 && [ -z "$(find logs -empty -print -quit)" ]; }
within 900 have_written || fail "$(find logs -empty | wc -l) of $jobs logs are empty"
echo "rendered after $SECONDS s" >&2
frames=$(find logs -type f -exec cat {} + | sort -u | grep -c '^frame [0-9]*$')
((frames == jobs)) || fail "$frames frames of $jobs"
