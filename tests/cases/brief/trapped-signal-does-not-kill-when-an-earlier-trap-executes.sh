# A SIGTERM that is trapped when it comes runs its trap. It does not kill the program that an earlier trap later executes.
# The control runs in dash.
cluster 3
cat >shot <<'END'
trap '(kill -TERM $$); exec sleep 0.3' HUP
trap 'echo saved' TERM
kill -HUP $$
echo went on
END
if control; then try shot 20 dash shot; else try shot 20 vp run shot; fi
expect 0 saved
