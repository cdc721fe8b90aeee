# A program under no need cannot leave its node, and answers a deadline's SIGTERM by exiting with 0, its work half done. The job
# does not give 0. Control: it finishes in time.
cluster 4
cat >frame <<SHOT
import signal, socket, sys, time
licence = socket.socket()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
print("started", flush=True)
time.sleep($(either 60 0.1))
SHOT
start job vp run --place here -c 'migrate 4; python3 frame'
await said job started
vp drain --deadline 3 4
finish job 10
expect "$(either 1 0)" started
