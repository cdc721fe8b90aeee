# A shot renders the frames that are missing, waits, and gathers them.
# The parent's NFS client remembers that the names were missing.
on_nfs '1 2 3 4 5 6' <<'EOF'
#!/bin/bash
mkdir out
for f in 1 2 3 4 5 6; do
	[ -e out/$f.exr ] || need -t far sh -c "sleep 1; echo $f >out/$f.exr" &
done
wait
for f in 1 2 3 4 5 6; do [ ! -e out/$f.exr ] || echo $f; done
EOF
