# `need --each` runs one need for each frame, in the order written, from any script. A mistake in it starts nothing.
vp cluster up --nodes 2 --cores 1 >/dev/null
shot() { try shot 60 vp run "$@"; }
complained() { [ "$status" = "$1" ] && grep -qF -- "$2" shot.err || fail "wanted $1 and '$2', but $seen"; }

vp count turn 1 >/dev/null
shot need --each 3,-1-4x2,0 -r turn sh -c 'echo {} {03} $VP_FIRST-$VP_LAST {{}} ${first-none} $(wc -c)'
expect 0 '3 003 3-3 {} none 0 -1 -01 -1--1 {} none 0 1 001 1-1 {} none 0 0 000 0-0 {} none 0'
shot -c 'frame() { echo "$1:$VP_LAST"; }; echo list | need --each 1-5,7 --chunk 3 -r turn frame {first}'
expect 0 '1:3 4:5 7:7'

printf '#!/bin/bash\nneed --each 1-3 -r turn echo {} & wait $!\n' >in-bash
printf '#!/usr/bin/python3\nimport subprocess\nsubprocess.run("need --each 1-3 -r turn echo {}".split(), check=True)\n' >in-python
chmod +x in-bash in-python
for script in in-bash in-python; do
	shot "./$script"
	expect 0 '1 2 3'
done

shot need --each 9,1-8 --name beauty sh -c 'case {} in 2 | 3 | 9) exit 7; esac'
complained 1 'need: 3 of 9 frames failed: beauty.2-3,9'

# Its folders are made, its frames are named, and a second attempt renders only the chunk that lacks a picture.
job=$(umask 027 && vp run --detach --retry 1 need --each 8-11 --chunk 2 --name beauty -o 'out/{03}/a' --log 'logs/a b/{03}' \
	sh -c 'for f in $(seq -f %03g {first} {last}); do echo $f | tee out/$f/a; done' </dev/null)
try shot 60 vp wait "$job"
expect 0 ''
[ "$(stat -c %a out out/011 logs | paste -sd' ')" = '750 750 750' ] || fail "the folders' modes ignore the umask"
names=$(vp frames "$job" --json | jq -r 'map(.name) | sort | join(" ")')
[ "$names" = 'beauty.10 beauty.8' ] || fail "the frames are called '$names'"
rm out/011/a
try shot 60 vp wait "$(vp resume "$job")"
expect 0 ''
[ "$(cat 'logs/a b'/{008,010} | paste -sd' ')" = '008 009 010 011 010 011' ] || fail "the logs have: $(cat logs/*/*)"

shot need --each 1..3 touch ran
complained 2 "'1..3' is not a range: write 1-3"
shot need --each 3-1 touch ran
complained 2 "'3-1' runs backwards"
shot need --each '' touch ran
complained 2 'no frames are given'
shot need --each 1-3 --chunk 2 touch ran {}
complained 2 "'{}' names one frame of several"
shot need --each 1-20000,100001 -o 'ran/{}' -o 'ran/10000{}' touch ran
complained 2 'frames 1 and 100001 would both write'
shot need --each 1-3 -o 'in-bash/{}' touch ran
complained 1 'cannot make the folder in-bash: Not a directory'
shot need --each 1-2 -r misspelt --retry 1 --on fail touch ran
complained 1 'the farm has no misspelt'
[ ! -e ran ] || fail "a shot with a mistake has begun"
