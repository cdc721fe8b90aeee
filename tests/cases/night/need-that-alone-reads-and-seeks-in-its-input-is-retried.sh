# A need has its script's open file to itself, and fails after using it in some way. Its next attempt finds the file as the first did.
# Control: no attempt fails.
cluster 3
seq 100000 >list
export WORK
readers=('read -r line; echo "$line"' 'cat' 'head -n 3' 'tail -n 1' 'tac' 'wc -c' 'dd bs=10 skip=500 count=1 status=none' 'sed 5q' 'sort'
	'while read -r line && [ "$line" != 300 ]; do :; done; head -c 9' 'head -n 2; cat >copy; cat copy'
	'python3 -c "import os; os.read(0, 5); os.lseek(0, 9000, 1); print(os.read(0, 5))"')
for shell in vsh bash; do
	for reader in "${readers[@]}"; do
		wanted=$(bash -c "read -r first; $reader" <list | cksum)
		WORK="{ $reader; } | cksum >sum; [ \$VP_ATTEMPT = $(either 3 1) ]"
		try job 20 vp run --place here "$shell" -c "exec <list; read -r first; need --retry 2 --on fail $shell -c \"\$WORK\" && cat sum"
		[[ $status == 0 && $output == "$wanted" ]] || fail "$shell, $reader: $seen"
	done
done
