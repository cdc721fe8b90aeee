# A script saves a new scene as Blender does, keeping the old one under another name, and then renders again.
on_nfs 'new new new new new new' <<'EOF'
#!/bin/bash
pass() { for f in 1 2 3 4 5 6; do need -c 1 cat scenes/shot.blend & done; wait; }
mkdir scenes
echo old >scenes/shot.blend
pass >/dev/null
echo new >scenes/shot.blend@
mv scenes/shot.blend scenes/shot.blend1
mv scenes/shot.blend@ scenes/shot.blend
pass
EOF
