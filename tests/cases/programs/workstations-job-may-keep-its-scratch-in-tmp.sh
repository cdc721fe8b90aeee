# A workstation's jobs use no file of its /tmp. They run although every machine has something unrelated there. Control: from a farm machine.
machines 3
workstation
printf 'b\na\n' >list.txt
ln -s /tmp tmp
for n in 1 2 3 9; do on $n touch /tmp/notes.txt; done
for text in 'sort -T /tmp *.txt' 'sort -T /tmp list.txt; ls >/dev/null' 'export TMP=/tmp; n=$((3 * 4)); sort list.txt' 'tmp=list.txt; sort $tmp'; do
	try job 20 on "$(either 9 1)" vp run -c "$text"
	[ "$status: $output" = "0: a b" ] || fail "$text: $seen"
done
