# Each frame reads its scene from a list that the script has opened on descriptor 3. The last frame fails, and after `vp resume`
# renders its own scene, and not the first frame's. Control: the frames have no `-o`.
cluster 2
printf '%s\n' a b c >scenes
cat >render <<'END'
read -r scene <&3
[ "$1" != 3 ] || [ -e mended ] || exit 1
echo "$scene" >"picture$1"
END
cat >shot.sh <<END
exec 3<scenes
for f in 1 2 3; do need $(either '-i scenes -o picture$f' '') sh render \$f || exit; done
END
job=$(vp run --detach --retry 0 shot.sh)
vp wait "$job" || true
[ "$(cat picture2)" = b ]
touch mended
vp resume "$job"
try shot 15 vp wait "$job"
output=$(cat picture? | paste -sd' ') seen+=", and left '$output'"
expect 0 'a b c'
