# A need's -o is a folder, and its renderer skips the pictures that exist. A run fails in the middle of the second picture, and is retried.
# The shot may fail, but does not give 0 with half a picture. In the control no run fails.
cluster 2
install /dev/stdin render <<'END'
#!/bin/sh
mkdir -p out
for frame in 1 2 3; do
  [ ! -e "out/$frame" ] || continue
  echo half >"out/$frame"
  [ ! -e "bad.$frame" ] || { rm "bad.$frame"; exit 1; }
  echo rest >>"out/$frame"
done
END
trigger touch bad.2
try shot 30 vp run need --retry 1 --on fail -o out ./render
[[ $status = 1 && -z $CONTROL ]] || [ "$status $(cat out/* | grep -c rest)" = '0 3' ] || fail "$seen, and the second picture is '$(xargs <out/2)'"
