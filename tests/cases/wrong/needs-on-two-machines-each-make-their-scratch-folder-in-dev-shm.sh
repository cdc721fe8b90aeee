# Frames that need different machines each keep scratch files in a folder of their own below /dev/shm/render, and clean up. Both succeed.
# The control has the folders in /tmp.
plan='--tag 1=m1 --tag 2=m2' machines 2
install /dev/stdin frame <<'END'
#!/bin/sh -e
: >began$2
until [ -e began1 ] && [ -e began2 ]; do sleep 0.05; done
sleep $2
mkdir -p $1/$2
echo tile$2 >$1/$2/tile
sleep 2
cat $1/$2/tile
rm -r $1/$2
rmdir --ignore-fail-on-non-empty $1
END
try shot 30 on 1 vp run --place here -c 'need -t m1 ./frame $1 1 & need -t m2 ./frame $1 2; s=$?; wait; exit $s' shot "$(either /dev/shm /tmp)/render"
expect 0 "tile1 tile2"
