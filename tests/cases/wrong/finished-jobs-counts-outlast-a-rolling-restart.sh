# A finished job's counts and history stay as they were told, while the operator stops and starts daemons one at a time.
plan='--cores 2 --tag 5=a --tag 6=b' machines 6
shot='migrate 2; for f in 1 2 3 4 5; do need -t a true; need -t b true; done; need -t b false; true'
job=$(on 2 vp run --detach -c "$shot")
on 2 vp wait "$job"
end=$SECONDS
at() { until ((SECONDS > end + $1)); do sleep 0.1; done; }
counts() { on 2 vp jobs --json "$job" | jq -c '.[0] | {done, failed, exact}'; }
is_counted() { [ "$(counts)" = '{"done":10,"failed":1,"exact":true}' ]; }
is_down() { on 2 vp nodes --json | jq -e ".[] | select(.node == $1).state == \"down\"" >/dev/null; }
stop() { on "$1" vp cluster stop "$1" && await is_down "$1"; }
begin() { on "$1" vp cluster restart "$1" && await all_up 6 && await are_seated; }
await is_counted

stop 5
begin 5
at 15
trigger stop 1
on 2 vp run -c "$shot" # The farm goes on working.
at 32
trigger begin 1
stop 6
begin 6
sleep 2

try frames 20 on 2 vp frames --json "$job"
is_counted || fail "10 frames were done and 1 failed, but vp jobs now says $(counts). $(cat frames.err)"
[ "$status" = 0 ] || fail "$seen"
try usage 20 on 2 vp usage
[ "$status" = 0 ] || fail "$seen"
