# Another job's program has appended a line that its machine has not yet sent to the file server. It opened the log itself, or its shell did.
# `vp run shot >>log` is then typed on the server. No line is lost. Control: the program has synced the log.
machines 3
file_server 1 2 3
cat >frame.py <<'END'
import os, sys, time
name, syncs = sys.argv[1:]
log = os.open("files/own", os.O_WRONLY | os.O_APPEND | os.O_CREAT) if name == "own" else 1
os.write(log, b"first\n")
if syncs == "yes":
    os.fsync(log)
open(name + ".ready", "w").close()
while not os.path.exists(name + ".go"):
    time.sleep(0.02)
os.write(log, b"third\n")
END
for log in own inherited; do
	start other on 3 vp run --place here -c "python3 frame.py $log $(either no yes) >>files/inherited"
	await test -e $log.ready
	try shot 30 on 2 sh -c "vp run --place here -c 'echo second' >>server/$log"
	expect 0 ''
	touch $log.go
	finish other 30
	output=$(paste -sd' ' server/$log)
	seen+=", and the log '$log' gave: $output"
	expect 0 'first second third'
done
