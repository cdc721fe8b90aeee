# `vp run shot >>log` is typed on the file server while another job appends to that log from another machine, and neither waits for the other.
# No line is lost: whichever begins first, and even if a real program has had the log open since it had another name.
# Control: the client reaches the log as the farm does.
machines 3
file_server 1 2 3
lines() { echo "i=0; while [ \$((i += 1)) -le 200 ]; do echo $1 \$i; done"; }
echo "echo own 0; : >began; until [ -e ready ]; do sleep 0.02; done; : >go; $(lines own)" >shot
count() {
	finish other 30
	expect 0 ''
	finish shot 30
	output=$(grep -acxE '(own|other) [0-9]+' "server/$1") || true
	seen+=", and $1 has $output lines"
	expect 0 401
	rm began ready go
}

echo "migrate 3; exec >>files/first; : >ready; until [ -e go ]; do sleep 0.02; done; $(lines other)" >other
start shot on 1 sh -c "vp run --place here shot >>$(either server files)/first"
await test -e began
start other on 1 vp run --place here other
count first

mkdir server/old
echo "exec >>files/old/log; mv files/old/log files/second; : >ready; until [ -e go ]; do sleep 0.02; done; $(lines other)" >other
start other on 1 vp run --place here -c 'migrate 3; exec bash other'
await test -e ready
start shot on 1 sh -c "vp run --place here -c 'migrate 2; exec bash shot' >>$(either server files)/second"
count second
