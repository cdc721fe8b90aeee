# A script passes a password from its environment to a shell function, under `need`. That is no command line: neither `ps` nor `vp ps`
# shows it. So the history, whose commands are "as in `vp ps`", does not keep it for all to read. Control: the function takes no argument.
cluster 2
victim sh -c 'umask 077; cat >shot.sh' <<END
publish() { echo "\$\$"; until [ -e go ]; do sleep 0.1; done; }
need publish $(either '"$PASSWORD"' '')
END
start job victim env PASSWORD=swordfish vp run shot.sh
await said job .
[[ $(attacker vp ps --json) != *swordfish* ]] || fail "set-up: vp ps shows it too"
touch go
finish job 10
try frames 20 attacker vp frames --json "$output"
said frames publish || fail "set-up: $seen"
! said frames swordfish || fail "another user sees: $(jq -r '.[].command' frames.out)"
