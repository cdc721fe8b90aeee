# Two frames open one lock file with `>>`. The second takes the lock, and keeps it when the first one's node dies.
machines 6
worker=$(plain_worker)
cat >shot <<'END'
(migrate $1; exec 9>>lock; : >opened; until [ -e go ]; do sleep 0.1; done) &
until [ -e opened ]; do sleep 0.1; done
(migrate 2; exec 9>>lock; flock 9 || exit; echo locked; until [ -e go ]; do sleep 0.1; done; echo line >&9)
END
start shot on 1 vp run --place here shot "$worker"
await said shot locked
trigger on "$worker" vp cluster kill "$worker"
sleep 1
! flock -n lock true || fail "the lock is free"
touch go
finish shot 30
expect 0 locked
