# A Python program that was started with nohup, and waits for a job, ends when it is sent SIGINT. The control has no nohup.
cluster 1
job=$(vp run --detach sleep 600)
start caller env PYTHONPATH=/mnt/lib/python $(either nohup '') python3 -B -c "import vproc; print('waiting', flush=True); vproc.Cluster().wait($job)"
await said caller waiting
sleep 1
signal INT caller
finish caller 15
expect 130 waiting
