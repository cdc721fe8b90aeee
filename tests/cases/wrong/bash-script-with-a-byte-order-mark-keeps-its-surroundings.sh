# A bash script with a byte-order mark and -e has its name, arguments, input, descriptors and the user's BASH_ENV, whether
# `vp run` or a script starts it. The control has no mark.
cluster 1
echo 'site=tidewell' >"it's mine"
trigger printf '\xef\xbb\xbf' >shot
cat >>shot <<'END'
#!/usr/bin/env -S bash -eu
read -r line
echo "$0 ${BASH_SOURCE[*]} $# $line ${site-none} ${BASH_ENV-unset}"
[ ! -e /dev/fd/10 ]
END
chmod +x shot
try job 20 sh -c 'echo input | vp run ./shot "a b" c'
expect 0 "./shot ./shot 2 input none unset"
try job 20 env BASH_ENV="it's mine" vp run -c 'echo input | ./shot'
expect 0 "./shot ./shot 0 input tidewell it's mine"
