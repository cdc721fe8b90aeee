# A shot's frames have `need -i -o`, under each kind of parent. A later attempt renders a frame again if it failed, if an input or
# an output has changed, or if its command or environment has, and otherwise does not. A new job skips nothing.
# Control: nothing is changed, and nothing fails.
install /dev/stdin render <<'END'
#!/bin/sh
echo "$1" >>runs
[ ! -e "fails.$1" ] && cat "in/$1" >"out/$1"
END
frames='same failed edited replaced removed damaged texture'
declare -A script=(
	[vsh]='for f in $FRAMES; do need --retry 1 -i in/$f -i maps/$f -o out/$f ../render $f & done; wait'
	[function]='draw() { ../render $f; }; for f in $FRAMES; do need -i in/$f -i maps/$f -o out/$f draw; done; true'
	[bash]='bash -c '\''for f in $FRAMES; do need -i in/$f -i maps/$f -o out/$f ../render $f >>log 2>&1 & done; wait'\'
	[xargs]='printf "%s\n" $FRAMES | xargs -P3 -I% need -i in/% -i maps/% -o out/% ../render % >/dev/null; true'
	[make]='printf "%%:\n\tneed --retry 1 -i in/\$@ -i maps/\$@ -o out/\$@ ../render \$@\n" | make -k -j3 -f - $FRAMES; true'
	[python]='python3 -c "import os, subprocess
for f in os.environ[\"FRAMES\"].split(): subprocess.run(f\"need -i in/{f} -i maps/{f} -o out/{f} ../render {f}\".split())"')
rendered() { vp wait "$1" 2>wait.err || fail "$parent: $(cat wait.err vp-*.out)"; sort runs | paste -sd' '; : >runs; }
check() { [ "$2" = "$3" ] || fail "$parent, $1: rendered '$3', and not '$2': $(cat wait.err vp-*.out)"; }
all=$(tr ' ' '\n' <<<"$frames" | sort | paste -sd' ')
cluster 3
for parent in "${!script[@]}"; do
	mkdir -p "$parent"/{in,out}
	cd "$parent"
	for f in $frames; do echo old >"in/$f"; mkdir -p "maps/$f/deep"; echo old >"maps/$f/deep/map"; done
	trigger touch fails.failed
	job=$(FRAMES=$frames vp run --detach --retry 1 -c "${script[$parent]}")
	check 'at first' "$all" "$(rendered "$job")"
	if ! control; then
		rm fails.failed out/removed
		touch -r in/edited before; echo new >in/edited; touch -r before in/edited
		cp -p in/replaced copy; mv copy in/replaced
		echo bad >out/damaged
		echo new >maps/texture/deep/map
	fi
	job=$(vp resume "$job")
	check resumed "$(either 'damaged edited failed removed replaced texture' '')" "$(rendered "$job")"
	diff -r in out || fail "$parent: a frame is wrong"
	check 'resumed again' '' "$(rendered "$(vp resume "$job")")"
	check 'in a new job' "$all" "$(rendered "$(FRAMES=$frames vp run --detach --retry 1 -c "${script[$parent]}")")"
	cd ..
done

parent=vsh
mkdir other
cd other
echo 1 >number
job=$(vp run --detach --retry 0 -c 'set -e
	again() { need -o "$1" sh -c "echo $1 >>runs; : >$1" "$2"; }
	again argument "$(cat number)"
	(export SEED=$(cat number); again variable)
	again twice; again twice
	need -i missing -o no-input sh -c "echo no-input >>runs; : >no-input"
	need -o missing sh -c "echo no-output >>runs" && exit 9
	read -r n <number; hidden() { echo hidden >>runs; echo $n >hidden; }; need -o hidden hidden')
check 'at first' 'argument hidden no-input no-output twice twice variable' "$(rendered "$job")"
grep -q 'file of its -i' wait.err && grep -q 'file of its -o' wait.err || fail "no word of the missing files: $(cat wait.err)"
trigger eval 'echo 2 >number'
check resumed "$(either 'argument hidden no-input no-output twice variable' 'no-input no-output twice')" "$(rendered "$(vp resume "$job")")"
