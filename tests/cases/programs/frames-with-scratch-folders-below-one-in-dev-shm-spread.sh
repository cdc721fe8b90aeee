# Eight frames each keep scratch files in a folder of their own below /dev/shm/render. They still render on at least three machines of four.
# The control has the folders in /tmp.
machines 4
install /dev/stdin frame <<'END'
#!/bin/sh -e
sleep 1
mkdir -p $1/$2
echo tile >$1/$2/tile
sleep 3
hostname
rm -r $1/$2
rmdir $1 2>/dev/null || true
END
try shot 40 on 1 vp run -c 'for i in 1 2 3 4 5 6 7 8; do ./frame $1 $i & done; wait' shot "$(either /dev/shm /tmp)/render"
[[ $status = 0 && $(grep -c '^render' shot.out) = 8 && $(sort -u shot.out | wc -l) -ge 3 ]] || fail "$seen"
