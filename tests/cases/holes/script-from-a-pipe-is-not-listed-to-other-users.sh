# A script that holds a password is given through a pipe, to keep it off the command line. Other users cannot read its text in `vp ps`,
# as they could not in `ps` after `sh <(...)`. Control: it is in a private file.
cluster 2
victim sh -c 'umask 077; echo "PASSWORD=swordfish; echo begun; sleep 100; :" >shot.sh'
start job victim bash -c "vp run $(either '<(cat shot.sh)' shot.sh)"
await said job begun
try listing 10 attacker vp ps --json
[ "$status" = 0 ] || fail "set-up: $seen"
! said listing swordfish || fail "another user sees: $(jq -r '.[].command' listing.out | grep swordfish)"
