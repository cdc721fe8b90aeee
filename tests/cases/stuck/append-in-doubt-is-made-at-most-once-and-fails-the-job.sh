# A worker appends a line to a log that was opened on another machine, which falls silent just as it makes that append.
# The line is there once and the job gives 0, or it is there at most once and the job fails with the reason.
machines 6
home=$(plain_worker)
cat >shot.sh <<END
( migrate $home; exec >>log; migrate 2
  ( migrate 1; echo first; : >ready; until [ -e go ]; do sleep 0.05; done; echo second ) && exit )
END
start job on 1 vp run --place here shot.sh
await test -e ready
sleep 1
# The append waits for node 2 to hear of it, and so is made only after the cut.
on 2 vp cluster pause 2
touch go
sleep 1
trigger drop iifname "port$home"
on 2 vp cluster resume 2
finish job 30
expect_or_failure "" 'a write failed, since nobody can tell'
lines=$(paste -sd' ' log)
[ "$status" = 0 ] || grep -q 'nobody can tell whether' job.err || fail "$seen"
[[ $lines = "first second" || ($status != 0 && $lines = first) ]] || fail "the log has: $lines"
