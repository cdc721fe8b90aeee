# A script has opened and locked a file on node 4, and has since moved. `systemctl stop vpd` there "gives up after stop_timeout (30 s)".
# The script is done with the file after 10 s, so it is not harmed.
machines 5
start shot on 1 vp run --place here -c 'migrate 4 && exec 9>>out && flock 9 && migrate 5 && echo started && until [ -e go ]; do sleep 0.2; done
	echo last >&9 && exec 9>&- && echo done'
await said shot started
trigger on 4 vp cluster stop 4
is_down() { on 1 vp nodes --json | jq -e '.[3].state == "down"' >/dev/null; }
! within 10 is_down || echo "node 4 stopped early" >&2
touch go
finish shot 20
expect 0 "started done"
