# A frame that cannot move has found that the artist's older folder and file exist in /tmp. Whatever it then does to them is done
# as on one machine, or the job fails, and nothing is lost.
machines 2
cat >frame <<'END'
#!/usr/bin/python3
import atexit, contextlib, os, shutil, socket, sys, time
folder, file = "/tmp/out/day", "/tmp/out/day/picture"
open("on-" + socket.gethostname(), "w").close()
while len(sys.argv) > 1 and not (os.path.exists("on-render1") and os.path.exists("on-render2")): time.sleep(0.05)
if len(sys.argv) > 1 and socket.gethostname() == "render1":  # It keeps home full.
    while not os.path.exists("on-end"): time.sleep(0.05)
    sys.exit()
atexit.register(lambda: open("on-end", "w").close())
def write(): open(file, "w").write("new")
with contextlib.suppress(OSError):
    if os.path.isdir(folder): exec(os.environ["STEPS"])
END
chmod +x frame
ln -s /tmp/out/day link
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
wrong=
# shot STEPS OUTPUT [must]: the output ends with what is then in the artist's /tmp/out.
shot() {
	rm -f on-*
	on 1 victim sh -ec 'rm -rf /tmp/out; umask 022; mkdir -p /tmp/out/day; printf old >/tmp/out/day/picture; touch -d @1000 /tmp/out/day'
	on 2 rm -rf /tmp/out
	if control; then try shot 30 on 1 victim env STEPS="$1" ./frame
	else try shot 30 on 1 victim env STEPS="$1" vp run -c "need -c $cores ./frame far & one=\$!; need -c $cores ./frame far && wait \$one"; fi
	output+="[$(on 1 sh -c 'cd /tmp/out; { grep -r .; find . -mindepth 1 -printf "%m\n"; } | LC_ALL=C sort | xargs')]"
	if control || [[ $status =~ ^(0|none)$ || $# = 3 ]]; then [ "$status $output" = "0 $2" ]; else [[ $output = *:old* ]]; fi ||
		wrong+="$1: status $status, $output; "
}
same='[644 755 day/picture:old]'
shot 'os.rename(folder, folder + "~"); os.mkdir(folder, 0o755); write(); os.chmod(file, 0o644)' '[644 644 755 755 day/picture:new day~/picture:old]'
shot 'shutil.rmtree(folder)' '[]'
shot 'os.rmdir(folder); print("it was empty")' "$same"
shot 'print(os.listdir(os.open(folder, os.O_RDONLY)))' "['picture']$same"
shot 'print(os.listdir("link"))' "['picture']$same"
shot 'os.system("tar cf - -C /tmp out | tar tf - | wc -l")' "3$same"
shot 'os.chmod(folder, 0o775)' '[644 775 day/picture:old]'
shot 'os.path.exists(file) and os.chmod(file, 0o600)' '[600 755 day/picture:old]'
shot 'os.path.exists(file) and os.truncate(file, 2)' '[644 755 day/picture:ol]'
shot 'os.path.exists(file); write(); os.unlink(file)' '[755]'
shot 'os.path.exists(file); write(); os.chmod(file, 0o644); os.rename(file, file + "2")' '[644 755 day/picture2:new]'
shot 'print(int(os.path.getmtime(folder)), flush=True); os.system("realpath -e " + file)' "1000 /tmp/out/day/picture$same" must
shot 'os.path.exists(file); os.chdir(folder); open("/tmp/out/day/part", "w").write("new"); os.chmod("part", 0o644); os.rename("part", file); os.chdir("/mnt")' '[644 755 day/picture:new]' must
[ -z "$wrong" ] || fail "$wrong"
