# A wrapper logs `df` before it renders, as many do. The farm has a local place, in which the frame reads and writes nothing.
# The kept frame renders its picture. Control: it asks only about its own folder.
mkdir ssd
plan='--local /mnt/ssd --tag 2=gpu' machines 3
for n in 1 2 3; do on "$n" mount -t tmpfs tmpfs ssd; done
install /dev/stdin render <<END
#!/bin/sh
df -h $(either '' .) >1.log
echo picture >1.exr
END
try shot 30 on 1 vp run need --keep --retry 2 -t gpu -o 1.exr ./render
expect 0 ''
