# What a program writes into a folder in /tmp that only a project's group may enter is not open to the user's primary group
# on the machine where it runs. Control: it runs at home.
machines 2
use_farms_tmp
on 1 install -d -o 61102 -g 62000 -m 770 /tmp/cuts
cat >frame <<'END'
#!/usr/bin/python3
import os, socket, time
tie = socket.create_server(("localhost", 0))
assert os.path.isdir("/tmp/cuts")
with open("/tmp/cuts/final", "w") as cut: cut.write("the unreleased cut")
print("written", flush=True)
while not os.path.exists("over"): time.sleep(0.1)
END
chmod +x frame
start job on 1 setpriv --reuid 61102 --regid 100 --groups 62000 $(either "vp run" dash) -c './frame & wait $!'
await said job written
for n in 1 2; do
	! stolen=$(on $n setpriv --reuid 61101 --regid 100 --clear-groups cat /tmp/cuts/final 2>/dev/null) ||
		fail "a user outside the project read '$stolen' in $(on $n stat -c '%A group %g' /tmp/cuts)"
done
touch over
finish job 20
[ "$status: $(on 1 cat /tmp/cuts/final)" = "0: the unreleased cut" ] || fail "$seen"
