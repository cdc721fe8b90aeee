# A Makefile's recipe uses `need -o`. One machine has both make and the frame, and fails when the picture is half written. The job's next
# attempt does not give 0 with that picture. Control: the recipe writes under another name, and renames the picture when it is whole.
vp cluster up --nodes 5 --cores 1 --tag 5=render >/dev/null
install /dev/stdin render <<'END'
#!/bin/sh
echo half >"$1"
: >begun
until [ -e go ]; do sleep 0.1; done
echo rest >>"$1"
END
printf '1.exr:\n\tneed -t render -o $@ sh -c "%s"\n' "$(either './render $@' './render part && mv part $@')" >Makefile
VP_NODE=5 vp run --detach --place here --name shot --retry 1 make >/dev/null
await test -e begun
vp tag 4 +render
vp cluster kill 5 >/dev/null
touch go
try shot 40 vp wait shot
[[ $status != none && ($status != 0 || $(xargs <1.exr) = 'half rest') ]] || fail "the picture is '$(xargs <1.exr)', and $seen"
