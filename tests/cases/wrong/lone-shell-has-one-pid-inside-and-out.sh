# Outside any cluster, $$ is a PID of the machine's. Subshells, real programs and the program that takes the script's place all know it by that number.
in_shell 'listed /mnt /usr builtin subshell program parent sender 7 same thread pidfd' <<'END'
[ "$(ps -o pid= -p $$)" -eq $$ ] && echo listed
(cd /etc; readlink /proc/$$/cwd)
cd /usr; readlink /proc/$$/cwd; cd /mnt
trap 'echo $from; from=' USR1
heard() { while [ -n "$from" ]; do sleep 0.01; done; }
from=builtin; kill -USR1 $$; heard
from=subshell; (kill -USR1 $$); heard
from=program; python3 -c "import os; os.kill($$, 10)"; heard
python3 -c "import os; assert os.getppid() == $$" && echo parent
python3 -c "
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [12])
open('ready', 'w')
assert signal.sigwaitinfo([12]).si_pid == $$" &
until [ -e ready ]; do sleep 0.01; done
kill -USR2 $!
wait $! && echo sender
(exit 7) & wait $!
echo $?
exec python3 -c "
import os, signal, threading
if os.getpid() == $$ == threading.get_native_id(): print('same')
signal.signal(10, lambda *_: print(how))
how = 'thread'; signal.pthread_kill(threading.get_ident(), 10)
how = 'pidfd'; signal.pidfd_send_signal(os.pidfd_open($$), 10)"
END
