# A subshell holds a lock on the file server, whose close takes 3 s. Once its script has collected it, a process outside the job can take the lock.
# Control: dash.
machines 1
options=staged file_server 1
echo '(exec 9>files/lock; flock 9; echo "sleep 3" >/tmp/at-flush); echo collected; sleep 5' >script
try shot 25 on 1 bash -c "$(either 'vp run' dash) script | { read -r _; flock -n files/lock echo free || echo held; }"
expect 0 free
