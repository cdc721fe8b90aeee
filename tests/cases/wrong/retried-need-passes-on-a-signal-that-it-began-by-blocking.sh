# A launcher that blocks SIGTERM runs `need --retry 1 render`. The renderer begins with it blocked, unblocks it, and
# gets the one that is sent to `need`. Control: the same without --retry.
cat >render <<'END'
#!/usr/bin/python3
import signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit(print("saved")))
print(signal.SIGTERM in signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM]), flush=True)
open("ready", "w").close()
time.sleep(10)
print("never told")
END
chmod +x render
cluster 3
try job 30 vp run -c 'env --block-signal=TERM need $1 ./render &
	until [ -e ready ]; do sleep 0.1; done
	kill -s TERM $! && wait $!' vsh "$(either '--retry 1' '')"
expect 0 'True saved'
