# News of a far change, or of a write that is yet to be flushed, passes through a FIFO between two nodes of one machine. Control: both are one node.
machines 2 2
caching='' file_server 1 2
mkdir server/opens server/given
mkfifo fifo
other=$(either 2 1)

look() { echo "[ -e files/$1/x ]; : >looked-$1; read -ru3; [ -e files/$1/x ]; echo \$?"; }
for reader in "opens bash -c 'exec 3<>fifo; $(look opens)'" "given bash -c '$(look given)' 3<>fifo"; do
	try job 20 on 1 vp run -c "(migrate $other; exec ${reader#* } </dev/null >said 2>&1) &
		migrate 1; until [ -e looked-${reader%% *} ]; do sleep 0.05; done
		(migrate 3; : >files/${reader%% *}/x)
		echo >fifo; wait; cat said"
	expect 0 0
done

for news in 'os.write(fifo, b"\n")' 'os.close(fifo)'; do
	try job 20 on 1 vp run -c "(migrate $other; exec python3 -Sc 'import os, signal; fifo = os.open(\"fifo\", os.O_WRONLY)
os.write(os.open(\"files/unclosed\", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), b\"new\"); $news; signal.pause()') &
		migrate 1; read -r _ <fifo
		(migrate 3; cat files/unclosed); kill \$!"
	expect 0 new
done
