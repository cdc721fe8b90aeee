# `nuke` has a default need with a licence, and wrappers run it inside a need. It runs only if that need holds one, and otherwise
# fails and says why. Control: the need asks for the licence.
vp cluster up --nodes 1 --cores 2 >/dev/null
vp count nuke 1
printf '#!/bin/sh\necho rendered\n' | install /dev/stdin nuke
for wrapper in 'env ./nuke' 'bash -c "./nuke || exit"' 'vsh -c ./nuke' 'need ./nuke'; do
	try shot 20 vp run --need 'nuke: -c 2 -r nuke=1' -c "need $(either '' '-r nuke=1') $wrapper"
	if control; then expect 0 rendered; else expect 1 ''; fi
	control || grep -q 'nuke=1, and the need around it has 0' shot.err || fail "it does not say why: $seen"
	try shot 20 vp run --need 'nuke: -c 2 -r nuke=1' -c "need -r nuke=1 $wrapper"
	expect 0 rendered
done
try shot 20 vp run --need 'nuke: -c 2' -c 'need env ./nuke'
expect 0 rendered
