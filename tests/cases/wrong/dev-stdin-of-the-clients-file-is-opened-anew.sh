# `vp run shot <list`: one program looks at /dev/stdin, and a second opens it again and reads it all, as on Linux. The list has a path of
# 100 bytes, as is usual on a farm. Control: a short path.
cluster 2
folder=$(either projects/the-long-winter/sequences/sq0420/shots/sh0110/lighting/renders/v012/beauty/lists .)
mkdir -p "$folder"
seq 3 >"$folder/frames.txt"
try job 20 sh -c "vp run sh -c 'head -n 1 /dev/stdin >/dev/null; cat /dev/stdin' <$folder/frames.txt"
expect 0 "1 2 3"
