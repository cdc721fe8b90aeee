# A script keeps its first pass by renaming the folder, and renders a second into a new one.
on_nfs 'kept: first first first first first first out: second second second second second second' <<'EOF'
#!/bin/bash
pass() { mkdir out; for f in 1 2 3 4 5 6; do need -c 1 sh -c "sleep 1; echo $1 >out/$f.exr" & done; wait; }
pass first
mv out kept
pass second
echo kept: $(cat kept/*) out: $(cat out/*)
EOF
