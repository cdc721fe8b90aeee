# `tcsetpgrp` refuses a group of another session with EPERM, also when that group's leader has ended. Control: plain Linux.
cat >name.py <<'END'
import errno, os, sys
try: os.tcsetpgrp(0, int(sys.argv[1]))
except OSError as error: answer = errno.errorcode[error.errno]
else: answer = "accepted"
print(answer, file=open("answer", "w"), flush=True)
END
trigger cluster 4
start other $(either 'vp run' '') sh -c 'setsid sh -c "sleep 60 & echo \$\$ >group" & wait; echo ready; sleep 60'
await said other ready
await test -s group
try job 20 python3 -c 'import pty, sys; pty.spawn(sys.argv[1:])' $(either 'vp run' '') python3 name.py "$(cat group)"
try answer 5 cat answer
expect 0 EPERM
