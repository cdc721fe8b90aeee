# Each machine has its own folder for the program `need`, and adds it to a job's PATH. A later attempt that begins on another machine
# still skips the finished frames. Control: the jobs are not resumed.
mkdir read-only # So no daemon can make `need` beside `vsh`.
cp bin/{vp,vpd,vsh} read-only
mount --bind -o ro read-only read-only
PATH=/mnt/read-only:${PATH#/mnt/bin:}
machines 3
cat >shot <<'END'
need -o "$1.vsh" sh -c 'echo >>runs; : >"$0"' "$1.vsh"
bash -c 'need -o "$0" sh -c "echo >>runs; : >$0"; true' "$1.bash"
END
for n in 1 2 3; do
	job=$(on $n vp run --detach --retry 1 --place here shot $n)
	on $n vp wait "$job"
	trigger eval 'on $n vp wait "$(on $n vp resume "$job")"'
done
[ "$(wc -l <runs)" = 6 ] || fail "6 frames were rendered $(wc -l <runs) times"
