# The artist has a file in her /tmp, so the farm looks for one of that name when her job begins. Her job leaves nothing behind,
# and ends without asking each of its nodes whether it has. Control: she has no such file.
machines 3
workstation
trigger on 9 sh -c 'echo mine >/tmp/notes'
try job 20 on 9 vp run -c '(migrate 2; echo one) & wait; (migrate 3; echo two) & wait'
expect 0 'one two'
on 1 vp trace --last 100 -o trace.json >/dev/null
sent() { jq "[.traceEvents[] | select(.name == \"$1\")] | length" trace.json; }
(($(sent SubmitJobRecord) > 0)) || fail "set-up: the trace does not have the job"
(($(sent JobClosing) == 0)) || fail "its nodes were asked whether anything was left"
