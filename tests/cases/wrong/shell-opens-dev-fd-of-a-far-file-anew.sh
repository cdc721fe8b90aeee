# On another node too, /dev/fd/N is the file itself: `>>` appends, `>` empties it, and `set -C` forbids that.
cat >script <<'END'
exec 3>note
echo first >&3
$1 2
echo second >>/dev/fd/3
(set -C; echo lost >/dev/fd/3) 2>/dev/null || echo refused
cat note
echo third >/dev/fd/3
cat note
END
trigger cluster 2
try job 20 $(either 'vp run --place here script migrate' 'dash script :')
expect 0 "refused first second third"
