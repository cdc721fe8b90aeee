# On a farm with no scratch, a frame's checkpoint folder goes when it succeeds, and when a job that cannot be run again ends. In one that can,
# the folder of an edited scene goes as the frame begins afresh. Control: the frames have no -o.
scratch='' machines 2
install /dev/stdin render <<'END'
#!/bin/sh
[ -z "$VP_CHECKPOINT" ] || cp scene "$VP_CHECKPOINT/work" || exit 9
echo "$1" | tee "$1" >>begun
case $1 in fails) exit 3 ;; hangs) exec sleep 600 ;; esac
END
echo first >scene
shot="for f in ends fails hangs; do need -i scene $(either '-o $f' '') ./render \$f & done; wait"
kept() { find /mnt -path '*/.vp-checkpoint-*' -type f -name work -exec cat {} + | paste -sd' '; }
keeps() { [ "$(kept)" = "$1" ]; }
cut_short() {
	await eval '[ "$(cat begun 2>/dev/null | wc -l)" = 3 ]'
	within 20 keeps "$(either "$1 $1" '')" || fail "the checkpoints hold '$(kept)', and not that of two frames of the $1 scene"
	on 1 vp kill --job "$job"
	on 1 vp wait "$job" || true
	rm begun
}
start attached on 1 vp run -c "echo \$\$; $shot"
await test -s attached.out
job=$(head -n 1 attached.out)
cut_short first
within 20 eval '! compgen -G ".vp-checkpoint-*"' || fail "the job has left a checkpoint's folder"
job=$(on 1 vp run --detach --retry 0 -c "$shot")
cut_short first
echo second >scene
job=$(on 1 vp resume "$job")
cut_short second
