# make takes a picture that exists for a finished one. So without --overlap, its next attempt waits for the frames that still run.
. lib/lost_script.sh
cat >Makefile <<'END'
comp: $(addprefix out/,1 2 3 4 5); cat $^ >$@
out/%:; need -o $@ ./render $*
END
submit --retry 1 make -sj
lose_script
await sh -c 'vp jobs --json | grep -q "outlived the first"'
! within 5 test -e comp || fail "the composite was made of frames that still run"
touch go
try shot 60 vp wait "$job"
expect 0 ''
[ "$(grep -c rest comp)" = 4 ] || fail "the composite lacks frames that were left to finish: $(paste -sd' ' comp)"
