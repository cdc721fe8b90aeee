# After `vp attach`, a job closes its stdout and waits for what the new reader makes of it. That reader gets its end of file.
# The control's job does not wait.
cluster 2
cat >shot <<END
migrate 2; : >begun; until [ -e attached ]; do echo tick; sleep 0.1; done
echo last; exec >&-
$(either 'until [ -e ended ]; do sleep 0.1; done' :)
END
start first vp run shot
await test -e begun
try second 20 bash -o pipefail -c "vp attach $(vp jobs --json | jq '.[0].job') | { read -r tick; : >attached; grep -v tick; : >ended; }"
expect 0 last
