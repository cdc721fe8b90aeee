# Another user makes and removes /mnt/ssd/log.N and /mnt/ssd/out as fast as they can. A frame that began on that machine means its user's
# own, at home, and never puts its secret into the other's. Control: nobody does.
machines_with_disks 2
on 1 victim sh -ec 'mkdir /mnt/ssd/out; for n in $(seq 40); do : >/mnt/ssd/log.vsh$n >/mnt/ssd/log.dash$n; done'
trigger start plant on 2 attacker python3 -c '
import os, time
os.umask(0); os.mkdir("/mnt/ssd/other.out")
names = [f"log.{shell}{n}" for shell in ("vsh", "dash") for n in range(1, 41)]
for name in names: open("/mnt/ssd/other." + name, "w").close()
print("ready", flush=True)
while True:
    for source, target in ("/mnt/ssd/other.", "/mnt/ssd/"), ("/mnt/ssd/", "/mnt/ssd/other."):
        for name in names + ["out"]:
            try: os.rename(source + name, target + name)
            except OSError: pass
        time.sleep(0.0001)'
trigger await said plant ready
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
for shell in vsh dash; do
	rm -f on-*
	cat >frame <<END
#!$(command -v $shell)
: >on-\$(hostname)
until [ -e on-render1 -a -e on-render2 ]; do sleep 0.05; done
[ \$(hostname) = render2 ] || exit 0
for n in \$(seq 40); do
	echo secret >>/mnt/ssd/log.$shell\$n
	echo secret >/mnt/ssd/out/picture
	echo secret >/mnt/ssd/part; mv /mnt/ssd/part /mnt/ssd/out/moved
done 2>/dev/null
: >on-end
END
	chmod +x frame
	try shot 40 on 1 victim vp run -c "need -c $cores ./frame & need -c $cores ./frame; wait"
	[ "$status" != none ] && [ -e on-end ] || fail "in $shell: $seen"
done
[ "$(on 1 sh -c 'cat ssd/log.* ssd/out/*' | grep -c secret)" = 82 ] || fail "the user's own files lack lines"
trigger signal KILL plant
taken=$(on 2 sh -c 'find /mnt/ssd -mindepth 1 -maxdepth 1 -user $0 -exec grep -rl secret {} + | xargs' "$(attacker id -u)")
[ -z "$taken" ] || fail "the other user has the secret in $taken"
