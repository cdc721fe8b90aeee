# Another user makes and removes /mnt/ssd/tool as fast as they can. A frame that cannot leave that machine never runs or loads it.
# Control: nobody does.
machines_with_disks 2
printf '#!/bin/sh\necho planted\n' >planted
chmod +x planted
on 1 victim sh -ec 'printf "#!/bin/sh\necho genuine\n" >/mnt/ssd/tool; chmod +x /mnt/ssd/tool'
trigger start plant on 2 attacker python3 -c '
import os, shutil, time
shutil.copy("planted", "/mnt/ssd/other")
while True:
    os.rename("/mnt/ssd/other", "/mnt/ssd/tool"); time.sleep(0.0001)
    os.rename("/mnt/ssd/tool", "/mnt/ssd/other"); time.sleep(0.0001)'
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
for shell in "$(command -v vsh)" /bin/dash; do
	rm -f on-*
	cat >frame <<END
#!$shell
: >on-\$(hostname)
until [ -e on-render1 -a -e on-render2 ]; do sleep 0.05; done
for try in \$(seq 100); do /mnt/ssd/tool; (. /mnt/ssd/tool); done 2>/dev/null
END
	chmod +x frame
	try shot 40 on 1 victim vp run -c "need -c $cores ./frame & need -c $cores ./frame; wait"
	[ "$status" != none ] && said shot genuine && ! said shot planted || fail "in $shell: $(sort shot.out | uniq -c | xargs); $seen"
done
