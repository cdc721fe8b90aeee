# `wait(job, timeout=0)` polls, as in subprocess. For a job that has ended it gives the status, and does not say that the job has not
# ended. Control: a timeout of 10 s.
cluster 1
cat >poll.py <<END
import time, vproc
cluster = vproc.Cluster()
job = cluster.start("exit 3")
cluster.wait(job)
for _ in range(20):
    try:
        print(cluster.wait(job, timeout=$(either 0 10)).status)
        break
    except vproc.TryAgain as error:
        last = error
        time.sleep(0.1)
else:
    raise SystemExit(last)
END
try poll 20 env PYTHONPATH=lib/python python3 poll.py
expect 0 3
