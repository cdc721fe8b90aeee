# A Blender shot under `need` goes through a drain. No frame begins twice, and each is the picture that one machine renders alone.
folder /v4
cp /share/inside/scene.py .
ann blender -b --factory-startup -P scene.py -- "$FOLDER/shot.blend" 2 48
cat >hold.py <<'EOF'
import bpy, os, sys
def hold(*_):
    print(os.getpid(), file=open(3, "w", closefd=False), flush=True)
bpy.app.handlers.render_pre.append(hold)
bpy.app.handlers.render_post.append(lambda *_: sys.stdin.read())
EOF
cat >shot.sh <<'EOF'
exec 3>&1 4<&0
need -c 1 -m 500M -t far blender -b shot.blend -t 1 -P hold.py -o //farm/# -f 1 <&4 >1.log & first=$!
need -c 1 -m 500M -t far blender -b shot.blend -t 1 -o //farm/# -f 2 >2.log & second=$!
wait $first && wait $second && ls farm
EOF
patience=600 begin shot.sh
node_of() { ann vp ps --json --pid "$1" | jq '.[0].node'; }
node=$(node_of "$pid")
check 'the drain' 0 "$(on 1 vp drain "$node" >&2; echo $?)"
[ "$(node_of "$pid")" != "$node" ] || fault "the frame is still on node $node"
finish
on 1 vp undrain "$node"
check 'the shot' '0: 1.bmp 2.bmp' "$ended"
ann blender -b shot.blend -o //alone/# -a
check 'differences from the pictures of one machine' '0: ' "$(outcome diff -r alone farm)"
