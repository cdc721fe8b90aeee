# A show's folder has a name in Latin-1. A Python program can open the log that the history gives for its frame.
cluster 1
folder=$(either $'caf\xe9' café)
mkdir "$folder"
job=$(env -C "$folder" vp run --detach -c 'need --log frame.log echo rendered')
vp wait "$job"
try log 20 env PYTHONPATH=/mnt/lib/python python3 -B -c "import vproc; print(open(vproc.Cluster().frames($job)[0].log).read(), end='')"
expect 0 rendered
