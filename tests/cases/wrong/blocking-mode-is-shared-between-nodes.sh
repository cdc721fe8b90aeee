# A program on another node makes a pipe non-blocking, and the next program that holds that end finds it so.
cat >shot <<'END'
echo | {
	($1 2; exec python3 -c 'import os; os.set_blocking(0, False)')
	python3 -c 'import os; print("blocking" if os.get_blocking(0) else "non-blocking")'
}
END
trigger cluster 2
try job 20 $(either 'env VP_NODE=1 vp run --place here shot migrate' 'dash shot :')
expect 0 non-blocking
