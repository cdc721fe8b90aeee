# A frame that cannot move looks at the artist's older file in /tmp. It may keep, overwrite or remove it as on one machine. If it
# needs the older bytes or names, it has them or the job fails, and nothing is lost.
machines 2
cat >frame <<'END'
#!/usr/bin/python3
import atexit, contextlib, os, socket, sys, time
folder, file = "/tmp/out/day", "/tmp/out/day/picture"
open("on-" + socket.gethostname(), "w").close()
while len(sys.argv) > 1 and not (os.path.exists("on-render1") and os.path.exists("on-render2")): time.sleep(0.05)
if len(sys.argv) > 1 and socket.gethostname() == "render1":  # It keeps home full.
    while not os.path.exists("on-end"): time.sleep(0.05)
    sys.exit()
atexit.register(lambda: open("on-end", "w").close())
if not os.path.isdir(folder): os.makedirs(folder)
exec(os.environ["STEPS"])
END
chmod +x frame
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
shot() {
	rm -f on-*
	on 1 victim sh -ec 'rm -rf /tmp/out; mkdir -p /tmp/out/day; printf old >/tmp/out/day/picture'
	on 2 rm -rf /tmp/out
	if control; then try shot 30 on 1 victim env STEPS="$1" ./frame
	else try shot 30 on 1 victim env STEPS="$1" vp run -c "need -c $cores ./frame far & one=\$!; need -c $cores ./frame far && wait \$one"; fi
	output+="[$(on 1 sh -c 'cd /tmp/out/day; grep -r . | sort | xargs')]" seen="$1: $seen, in all $output"
}
shot 'if not os.path.exists(file): open(file, "w").write("default")'
expect 0 '[picture:old]'
shot 'print(os.path.getsize(file), os.access(file, os.W_OK), os.access(file, os.X_OK)); open(file, "w").write("new")'
expect 0 '3 True False[picture:new]'
shot 'os.unlink(file); print(os.path.exists(file)); open(file, "x").write("new")'
expect 0 'False[picture:new]'
shot 'print(os.listdir(folder))'
expect_or_failure "['picture'][picture:old]"
shot 'with contextlib.suppress(OSError): os.path.exists(file) and os.rename(file, file + "~")
open(file, "w").write("new")'
expect_or_failure '[picture:new picture~:old]'
[[ $output = *:old* ]] || fail "$seen"
shot 'old = ""
with contextlib.suppress(OSError): old = os.path.exists(file) and open(file).read()
open(file, "w").write(old + "new")'
expect_or_failure '[picture:oldnew]'
[[ $output = *:old* ]] || fail "$seen"
