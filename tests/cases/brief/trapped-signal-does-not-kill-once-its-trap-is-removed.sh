# Two signals come while a script traps both, and waits for a command. The first one's trap removes the traps and cleans up.
# The second was trapped when it came, so it does not kill the script in the middle of that. The control runs in dash.
cluster 3
cat >shot <<'END'
clean_up() {
	trap - HUP TERM
	sleep 0.5
	echo cleaned
	exit 3
}
trap clean_up HUP TERM
(kill -HUP $$; kill -TERM $$)
echo went on
END
if control; then try shot 20 dash shot; else try shot 20 vp run shot; fi
expect 3 cleaned
