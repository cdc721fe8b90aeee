# A script kills a frame and collects it. The frame's child is still there when its node dies. The script had given that work up,
# so the shot succeeds. Control: the frame has no child.
vp cluster up --nodes 4 --cores 2 --tag 4=far --transient 4 >/dev/null
printf '#!/bin/sh\n[ -n "$CONTROL" ] || sleep 100 &\necho >>begun\nexec sleep 100\n' | install /dev/stdin render
printf '#!/bin/sh\nuntil [ -e $1 ]; do sleep 0.1; done\n' | install /dev/stdin until
cat >shot <<'END'
need -t far ./render &
./until begun; kill $!; wait; echo killed; ./until go
END
for shell in vsh bash; do
	mkdir $shell
	cp render until shot $shell
	start $shell env -C $shell VP_NODE=1 vp run --place here $shell shot
	await said $shell killed
done
sleep 1 # The coordinators hear of the orphans.
vp cluster kill 4
await eval 'vp nodes --json | jq -e "any(.state == \"down\")" >/dev/null'
touch {vsh,bash}/go
for shell in vsh bash; do
	finish $shell 30
	expect 0 killed
done
