# Each machine has just found that a shot's frames are finished. Another machine then edits one input, replaces another, adds to a
# folder of inputs, removes an output and overwrites one. The next attempt renders those frames again, and no others.
on_nfs '12 0 added-2 added-4 damaged-2 damaged-4 edited-2 edited-4 removed-2 removed-4 replaced-2 replaced-4 0' <<'END'
#!/bin/bash
PATH=${PATH#*/plain:}
kinds='same edited replaced added removed damaged'
cat >shot <<SHOT
for node in 2 4; do
	migrate \$node
	for kind in $kinds; do
		need -t third -i in/\$kind -i maps/\$kind -o out/\$kind-\$node sh -c 'cat in/\$0 >out/\$0-\$1; : >runs/\$0-\$1' \$kind \$node
	done
done
SHOT
mkdir in out runs
for kind in $kinds; do echo old >in/$kind; mkdir -p maps/$kind; done
rendered() { vp wait "$job" 2>/dev/null && ls runs && rm -f runs/*; }
job=$(vp run --detach --retry 1 shot)
rendered | wc -l
job=$(vp resume "$job")
rendered | wc -l
echo new >in/edited
echo new >copy; mv copy in/replaced
: >maps/added/map
rm out/removed-?
for out in out/damaged-?; do echo bad >"$out"; done
job=$(vp resume "$job")
rendered
job=$(vp resume "$job")
rendered | wc -l
END
