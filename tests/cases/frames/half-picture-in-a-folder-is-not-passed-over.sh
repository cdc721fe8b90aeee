# A need's -o is a folder. Its first run leaves half a layer there, and fails. A retry that skips that layer, and writes the next, has failed.
# One that writes both is done, though the folder has an older file, a log and a hidden one. In the control no run fails.
cluster 2
install /dev/stdin render <<END
#!/bin/sh
for layer in beauty depth; do
  [ ! -e "\$1/\$layer" ] || [ \$1 = overwrites ] || continue
  echo half >"\$1/\$layer"
  [ \$VP_ATTEMPT = 2 ] || $(either '{ : >$1/.temporary; exit 1; }' true)
  echo rest >>"\$1/\$layer"
done
END
mkdir skips overwrites
touch {skips,overwrites}/notes
try shot 30 vp run -c 'for folder in skips overwrites; do need --retry 1 --on fail -o $folder --log $folder/log ./render $folder; echo $?; done'
expect 0 "$(either 1 0) 0"
control || grep -q 'a file that an unfinished run left' shot.err || fail "no reason is given: $seen"
