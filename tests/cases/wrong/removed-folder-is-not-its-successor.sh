# A script removes its working folder and makes another of that name. It is still in the removed one, where nothing is
# found or made, and `..` is still the parent. So are its programs.
cat >shot <<'END'
mkdir /mnt/build && cd /mnt/build
rm -r ../build
mkdir ../build && touch ../build/new
[ -e new ] || echo gone *
touch made 2>/dev/null || echo refused
ls -A /mnt/build
names=$(ls -A /mnt) # Not beside grep: a program's start in a removed folder makes a stand-in for a moment.
echo "$names" | grep -c vproc
exit 0
END
trigger cluster 2
try shot 20 $(either 'vp run' dash) shot
expect 0 'gone * refused new 0'
