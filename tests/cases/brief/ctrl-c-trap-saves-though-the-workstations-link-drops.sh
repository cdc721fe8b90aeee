# An artist presses Ctrl-C, and her workstation then loses its link for a few seconds, which is to do no harm. The frame's trap
# says that it is saving, and saves, well within the grace. The control keeps the link.
machines 3
workstation
cat >render <<'END'
#!/bin/bash
save() {
	touch interrupted
	until [ -e away ]; do sleep 0.1; done
	echo saving
	cp /etc/passwd checkpoint
	exit 3
}
trap save INT
echo began
while :; do sleep 0.1; done
END
chmod +x render
mkfifo screen
cat screen >shown &
start job on 9 sh -c 'exec vp run --grace 4 ./render >screen'
await grep -q began shown
signal INT job
await test -e interrupted
trigger unplug 9
touch away
within 8 test -e checkpoint || true
trigger heal
finish job 40
[ -e checkpoint ] || fail "no checkpoint: $seen"
