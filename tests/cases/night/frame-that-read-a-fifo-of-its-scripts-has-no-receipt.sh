# A frame that opens its script's FIFO by name is rendered again by `vp resume`, whether its program or its shell opens it.
# One that makes the FIFO itself is skipped. Control: the script's are files.
plan='--cores 4' machines 2
echo scene >scene
cat >shot <<END
frame() { need -o \$1 "\$2" -c "echo \$1 >>runs; \$3 >\$1"; }
feed() { $(either 'mkfifo $1; cat scene >$1 &' 'cp scene $1;') }
rm -f ./*.in
feed a.in; frame by-program bash 'cat a.in'
feed b.in; frame by-shell vsh 'cat <b.in'
frame programs-own bash 'mkfifo c.in; cat scene >c.in & cat c.in'
frame shells-own vsh 'mkfifo d.in; cat scene >d.in & cat <d.in'
frame own-pipe bash 'cat <(cat scene)'
END
job=$(on 1 vp run --detach --retry 0 shot)
on 1 vp wait "$job"
: >runs
on 1 vp wait "$(on 1 vp resume "$job")"
[ "$(xargs <runs)" = "$(either 'by-program by-shell' '')" ] || fail "rendered again: '$(xargs <runs)'"
