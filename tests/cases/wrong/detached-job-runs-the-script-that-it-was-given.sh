# A loop writes each shot's script under one name, and submits it with `vp run --detach`. Once that has returned the job's ID, the next may
# be written: each job runs its own. Control: each has a name of its own.
machines 3
cat >submit <<'END'
for shot in 1 2 3 4 5 6; do
	script=job${1:+$shot}.sh
	echo "echo shot$shot" >$script
	vp run --detach --output log$shot $script
done
END
try submit 25 on 1 sh submit $(either "" own)
for job in $output; do on 1 vp wait "$job"; done
[ "$(cat log? | xargs)" = "shot1 shot2 shot3 shot4 shot5 shot6" ] || fail "all gave 0, but ran: $(cat log? | xargs)"
