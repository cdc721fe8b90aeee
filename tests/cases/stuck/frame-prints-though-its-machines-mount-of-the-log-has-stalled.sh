# `vp run shot >files/log`. Only the client writes that file, and its mount is well. The frame's machine has a stalled mount of it,
# which the frame never names. The frame still prints and ends. Control: no mount stalls.
machines 3
file_server 1 2
echo 'migrate 2; : >there; until [ -e go ]; do sleep 0.1; done; /bin/echo hi; python3 -c "print(1)"' >shot
start job on 1 sh -c 'exec vp run --place here shot >files/log'
await test -e there
mount=${pid_of[view2]}
trigger kill -s STOP "$mount"
touch go
finish job 15
kill -s CONT "$mount"
expect 0 ""
