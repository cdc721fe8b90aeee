# A script opens a file with `exec 3>`, runs a `need -o` that leaves it alone, and then writes 400 MB to it. That takes a few seconds
# at most. Control: the need has no `-o`.
cluster 1
cat >shot.sh <<END
exec 3>movie
need $(either '-o picture' '') touch picture
head -c 400000000 /dev/zero >&3
END
try shot 12 vp run --retry 1 shot.sh
seen+=", and has written $(wc -c <movie) bytes"
expect 0 ''
