# A script keeps its stdout on descriptor 3 and sends all else to a log. A `need -o` writes its result there. If the job is then run
# again, `vp run --retry 1 shot >report` still has that result. Control: the script has no log.
cluster 5
cat >shot <<END
[ "\$VP_ATTEMPT" != 1 ] || migrate 5
exec 3>&1 $(either '>>log 2>&1' '')
need -o picture sh -c 'echo rendered >picture; echo frame >&3'
: >begun
until [ -e go ]; do sleep 0.1; done
echo end >&3
END
start job env VP_NODE=1 sh -c 'vp run --retry 1 ./shot >report'
await test -e begun
vp cluster kill 5
touch go
finish job 20
output=$(paste -sd' ' report) seen+=", and left '$output'"
expect 0 'frame end'
