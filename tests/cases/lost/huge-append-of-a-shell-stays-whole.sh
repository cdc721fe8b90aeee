# Two subshells on other nodes share the script's `>>results`. One appends 16 MiB with one `printf`, and the other's lines do
# not come in the middle of it.
cat >shot.sh <<'EOF'
exec >>results
{ migrate 2; x=x; while [ ${#x} -lt 16000000 ]; do x=$x$x; done
	until [ -s results ]; do sleep 0.05; done; printf '%s' "${x}y
"; : >over; } &
{ migrate 3; while echo line; ! [ -e over ]; do sleep 0.002; done; } &
wait
EOF
! control || sed -i 's/16000000/1000/' shot.sh
cluster 3
try job 40 env VP_NODE=1 vp run --place here shot.sh
expect 0 ""
[ "$(grep -v '^line$' results | wc -lc | xargs)" = "1 $(either 16777218 1026)" ] || fail "status 0, but the record is torn"
