# `vp run shot >files/log`. The frame's machine has a mount of that log which stalls for up to 5 s. The frame still finds that its stdout is
# that file. Control: no mount stalls.
machines 3
file_server 1 2
cat >frame.py <<'EOF'
import os
output = os.fstat(1)
os.mkdir("asked")
print(os.path.samestat(output, os.stat("files/log")))
EOF
start job on 1 sh -c 'exec vp run --place here -c "migrate 2; : >ready; until [ -e go ]; do sleep 0.05; done; python3 frame.py" >files/log'
await test -e ready
trigger signal STOP view2
touch go
within 5 test -e asked || true
signal CONT view2
finish job 30
output=$(cat server/log)
seen+=", and the log gave: $output"
expect 0 True
