# A `need -o` writes 400 MB to the file that its script opens with `3>depth`. That takes a few seconds at most.
# Control: the need has no `-o`.
cluster 1
echo "need $(either '-o picture' '') sh -c 'head -c 400000000 /dev/zero >&3; touch picture' 3>depth" >shot.sh
try shot 12 vp run --retry 1 shot.sh
seen+=", and has written $(wc -c <depth) bytes"
expect 0 ''
