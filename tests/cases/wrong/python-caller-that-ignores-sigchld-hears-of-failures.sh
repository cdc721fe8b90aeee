# A Python service ignores SIGCHLD, as many do to leave no zombies. A job that fails does not give it 0, and a kill that reached
# nobody is an error. Control: SIGCHLD is left alone.
cluster 1
cat >service.py <<END
import signal, vproc
$(either 'signal.signal(signal.SIGCHLD, signal.SIG_IGN)' '')
cluster = vproc.Cluster()
for call in (lambda: cluster.run("exit 3").returncode, lambda: cluster.kill(99999)):
    try:
        print("failure" if call() else "success")
    except vproc.Error:
        print("failure")
END
try service 20 env PYTHONPATH=lib/python python3 service.py
expect 0 'failure failure'
