# While a program of root's job runs on the second machine, something else upgrades a tool's file there. The program then reads the
# model's version of that, but its own of those that it has rewritten or replaced there. Control: nothing is upgraded.
mkdir tools
machines 2
for n in 1 2; do on $n sh -c 'mount -t tmpfs tmpfs tools; cd tools; mkdir set; for f in shader notes list set/a; do echo first >$f; done; ln -s notes link'; done
install /dev/stdin frame <<'END'
#!/usr/bin/python3
import os, sys, time
def put(name):
    with open(f"tools/{name}", "w") as file:
        file.write("own")
def show(*names):
    print(*(open(f"tools/{name}").read().strip() for name in names), flush=True)
put("link")
put("new"); os.rename("tools/new", "tools/list")
os.mkdir("tools/next"); put("next/a"); os.rename("tools/set", "tools/last"); os.rename("tools/next", "tools/set")
print("ready", file=sys.stderr, flush=True)
while not os.path.exists("go"):
    time.sleep(0.1)
show("notes", "list", "set/a")
show("shader")
END
sleep 2
start job on 1 vp run -c 'migrate 2; ./frame'
await grep -q ready job.err
trigger on 2 sh -c 'echo second >tools/shader'
touch go
finish job 30
expect 0 'own own own first'
