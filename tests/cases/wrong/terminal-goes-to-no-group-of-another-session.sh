# `tcsetpgrp` refuses a group of another session with EPERM, also on a terminal that the job has made. Control: plain Linux.
cat >name.py <<'END'
import errno, os, pty, sys
def name(group):
    try: os.tcsetpgrp(0, group)
    except OSError as error: return errno.errorcode[error.errno]
    return "accepted"
if sys.argv[2] == "own":
    child, terminal = pty.fork()
    if child != 0: sys.exit(os.waitpid(child, 0)[1])
print(name(int(sys.argv[1])), name(0), name(-5), name(os.getpgrp()), file=open("answers", "a"), flush=True)
END
trigger cluster 4
start other $(either 'vp run' '') sh -c 'echo $$; exec sleep 60'
await said other .
for terminal in clients own; do
	try job 20 python3 -c 'import pty, sys; pty.spawn(sys.argv[1:])' $(either 'vp run' '') python3 name.py "$(cat other.out)" $terminal
done
try answers 5 cat answers
expect 0 'EPERM ESRCH EINVAL accepted EPERM ESRCH EINVAL accepted'
