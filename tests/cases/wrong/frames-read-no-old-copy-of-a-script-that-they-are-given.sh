# One machine has missed an upgrade: of a script that frames source or give to an interpreter, a module, a library, a link to the
# present version, a folder of plug-ins, and an override that was removed.
# No frame uses what is old there. Control: every machine has the new ones.
plan='--cores 2' machines 2
for version in old new; do echo "const char *version = \"$version\";" | gcc -shared -o $version.so -x c -; done
echo 'extern char *version; int puts(), usleep(); int main() { usleep(300000); puts(version); }' |
	gcc -o linked -x c - -x none -L. -l:new.so -Wl,-rpath,/opt
mkdir gone && mv old.so new.so gone
file_server 1 2
for version in old new; do install -D /dev/stdin server/$version/render <<<$'#!/bin/sh\n'"sleep 0.3; echo $version"; done
for n in 1 2; do
	on $n sh -ec 'mount -t tmpfs tmpfs /opt; cd /opt; cp /mnt/gone/new.so .; ln -s /mnt/files/new current; mkdir plugins; touch plugins/new
		echo "sleep 0.3; echo new" >render; echo ". /opt/render" >wrapper; echo "print(\"new\")" >module.py'
done
trigger on 2 sh -ec 'cd /opt; sed -i s/new/old/ render module.py; cp /mnt/gone/old.so new.so; ln -sfn /mnt/files/old current
	mv plugins/new plugins/old; echo old >plugins/override'
for frame in 'need sh /opt/render' 'need sh /opt/wrapper' 'need sh -c "for n in 1 2 3 4 5; do test -e /opt/\$n; done; . /opt/render"' \
	 '. /opt/render' 'need ./linked' 'need /opt/current/render' \
	'need timeout 9 /opt/current/render' 'need sh -c "sleep 0.3; ls /opt/plugins"' \
	'need sh -c "sleep 0.3; cat /opt/plugins/override 2>/dev/null || echo new"' \
	'need env PYTHONPATH=/opt python3 -SBc "import time; time.sleep(0.3); import module"'; do
	try job 30 on 1 vp run -c "for f in 1 2 3 4; do $frame & done | uniq -c | xargs"
	seen="$frame: $seen"
	expect 0 '4 new'
done
