# `vp count nuke 100` returns, and then so does `vp count nuke 2`. The farm has 2 from then on, though the link from the
# operator's workstation to one node failed during the first command. The control keeps that link.
machines 4
workstation
has() { on 1 vp count --json | jq -e ".[0].count == $1" >/dev/null; }
await on 9 env VP_NODE=2 vp nodes >/dev/null
on 4 vp cluster pause 4 # For a moment, so that the command lasts long enough to be aimed at.
start first on 9 env VP_NODE=2 vp count nuke 100
sleep 0.7
trigger drop ip saddr 198.18.0.9 ip daddr 198.18.0.2
on 4 vp cluster resume 4
finish first 20
[ "$status" = 0 ] || fail "set-up: $seen"
on 1 vp count nuke 2 >/dev/null
heal
! within 15 has 100 || fail "both commands gave 0, and later the count went back from 2 to 100"
has 2
