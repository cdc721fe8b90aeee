# SIGKILL for a standalone shell's PID leaves its children running, and SIGSTOP for it stops the script. Control: dash.
shell=$(either vsh dash)
start killed "$shell" -c 'sh -c "echo begun; until [ -e go ]; do sleep 0.1; done; : >frame" & wait'
await said killed begun
signal KILL killed
finish killed 10
touch go
within 3 test -e frame || fail "the child has died with the shell"
start stopped "$shell" -c 'echo begun; until [ -e go-on ]; do sleep 0.1; done; : >next'
await said stopped begun
signal STOP stopped
sleep 0.5
touch go-on
! within 1 test -e next || fail "the stopped script has gone on"
