# With `vp run shot >log`, programs on the client's machine have that very file. They keep their order with far ones, and with the shell that
# typed it. They give it up when it begins to append, and when another client takes over. On a file server only a busy writer gets it.
# The control is the same.
plan='--tag 2=far' machines 3
file_server 1 2 3
cat >words.py <<'END'
import fcntl, os, subprocess, threading, time
def say(text):
    os.write(1, f"{text}\n".encode())
def kind():
    try:
        return fcntl.fcntl(1, fcntl.F_GETPIPE_SZ) and "proxy"
    except OSError:
        return "real"
def wait_for(name):
    while not os.path.exists(name):
        time.sleep(0.02)
END
python() { printf "exec vp run --place here python3 -c 'from words import *\n%s'" "$1"; }
check() {
	output=$(uniq "$1" | paste -sd' ')
	seen+=", and $1 has: $output"
	expect "${3:-0}" "$2"
}

on 1 sh -c "{ echo 1; ($(python 'say(kind()); os.system("need -t far echo 3; echo 4 >&2")')); echo 5; } >/tmp/log 2>&1; cat /tmp/log" >ordered
status=0 seen="The job ended"
check ordered '1 real 3 4 5'

for where in '' 'need -t far'; do
	try shot 30 on 1 sh -c "$(python "
threading.Thread(target=time.sleep, args=[99], daemon=True).start()
say(kind())
subprocess.run([*\"$where\".split(), \"python3\", \"-c\", \"from words import *; fcntl.fcntl(1, fcntl.F_SETFL, os.O_APPEND); say(2)\"])
say(kind())") >appended"
	check appended 'real 2 proxy'
done

start shot on 1 sh -c "$(python 'say(kind()); open("job", "w").write(str(os.getpid())); wait_for("go"); say(kind())') >first"
await test -s job
start heir on 2 vp attach "$(cat job)"
finish shot 30
touch go
finish heir 30
expect 0 proxy
check first real

try shot 60 on 1 sh -c "$(python '
say(kind())
while kind() != "real":
    say("tile")
say("last")
os.system("need -t far tail -n 1 files/log >seen")') >files/log"
check server/log 'proxy tile last'
check seen last
