# Programs on three nodes set and clear O_NONBLOCK on an empty pipe that they share: a script's, a real program's, a FIFO, and the job's own input.
# Each finds the flag as the last one left it, and its read fails or waits accordingly. One that opens the pipe anew has a flag of its own.
cat >mode.py <<'END'
import os, signal, sys
def gave_up(*_):
    raise TimeoutError
fd = os.open("/dev/stdin", os.O_RDONLY) if sys.argv[1].startswith("own") else 0
if sys.argv[1].endswith(("set", "clear")):
    sys.exit(os.set_blocking(fd, sys.argv[1].endswith("clear")))
signal.signal(signal.SIGALRM, gave_up)
signal.setitimer(signal.ITIMER_REAL, 0.3 if sys.argv[1].endswith("waits") else 20)
try:
    os.read(fd, 1)
except (BlockingIOError, TimeoutError) as error:
    signal.alarm(0)
    waited = isinstance(error, TimeoutError)
    print("ok" if waited == os.get_blocking(fd) == sys.argv[1].endswith("waits") else f"not {sys.argv[1]}")
END
cat >steps <<END
for step in '2 set' '3 fails' '1 fails' '2 own-waits' '3 own-clear' '2 fails' '1 clear' '3 waits' '1 set' '2 fails' '3 clear' '1 waits'; do
	($(either migrate :) \${step% *}; exec python3 mode.py \${step#* })
done | uniq -c | tr -d ' '
: >\$1
END
cat >shot <<END
silent() { until [ -e \$1 ]; do sleep 0.05; done; }
silent a | $(either vsh dash) steps a &
bash -c 'until [ -e b ]; do sleep 0.05; done | $(either vsh dash) steps b' &
mkfifo fifo; silent c >fifo & $(either vsh dash) steps c <fifo &
$(either vsh dash) steps d
wait
END
trigger cluster 3
try job 60 sh -c "until [ -e d ]; do sleep 0.05; done | $(either 'VP_NODE=1 vp run --place here' dash) shot"
expect 0 '7ok 7ok 7ok 7ok'
