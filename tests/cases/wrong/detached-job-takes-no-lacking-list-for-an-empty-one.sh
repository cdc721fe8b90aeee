# A script reads its list only if stdin is a file with something in it. Given a list that it lacks, it fails or has that list.
machines 2
install /dev/stdin shot <<'END'
#!/bin/bash
if [ -s /dev/stdin ]; then cat; else echo 'no frames'; fi >got
END
list=$(either /tmp/list /mnt/list)
job=$(on 1 sh -c "echo dragon >$list; vp run --detach --retry 0 ./shot <$list")
try shot 15 on 1 vp wait "$job"
output=$(cat got || true) seen+=", and got '$output'"
expect_or_failure dragon 'stdin|input'
