# After `vp attach`, a job closes its stdout and waits for what the new reader makes of it. That reader gets its end of file, though not
# before the job has closed its stderr too, if that is the same pipe. The control's job does not wait.
cluster 2
cat >shot <<END
migrate 2; : >begun\$1; until [ -e attached\$1 ]; do echo tick; sleep 0.1; done
echo one; exec >&-; sleep \$1; echo two >&2; exec 2>&-
$(either 'until [ -e ended$1 ]; do sleep 0.1; done' :)
END
reader='{ read -r tick; : >attached$1; grep -v tick; : >ended$1; }'
for pause in 0 3; do
	start first$pause vp run shot $pause
	await test -e begun$pause
	job=$(vp jobs --json | jq '.[] | select(.state == "running").job')
	if ((pause == 0)); then errors=/dev/null whole=one; else errors='&1' whole="one two"; fi
	try second$pause 20 bash -o pipefail -c "vp attach $job 2>$errors | $reader" bash $pause
	expect 0 "$whole"
done
