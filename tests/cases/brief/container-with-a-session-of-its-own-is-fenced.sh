# A writer in a PID namespace has made a session of its own, and so has left its agent's real group. Its daemon is paused. Once the writer has been
# reported dead it writes nothing, and it ends when the daemon returns. Control: it makes no session.
cluster 4
echo 'while :; do echo tick >>ticks; sleep 0.05; done' >writer
start job env VP_NODE=1 vp run -c "(migrate 4; unshare --pid --fork sh -c '$(either setsid env) sh writer; :'); echo \$?"
await test -s ticks
vp cluster pause 4
finish job 20
[ "$output" = 137 ] || fail "$seen"
before=$(wc -l <ticks)
sleep 1
vp cluster resume 4
is_gone() { ! pgrep -fx 'sh writer' >/dev/null; }
within 10 is_gone || fail "the writer outlived its node"
(($(wc -l <ticks) == before)) || fail "it wrote after it was reported dead"
