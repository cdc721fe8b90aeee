# Two machines were made from one image, and are both called "debian". Their files have no `machine`, like the sample in running.md.
# One of them is kept out, or the job fails aloud, or every frame sees its script's flag in /dev/shm. Control: their names differ.
plan='--cores 1' machines 4
on 3 hostname debian
on 4 hostname "$(either debian debian2)"
for n in 3 4; do
	sed -i '/^machine = /d' "/run/farm/198.18.0.$n/private/node-$n.toml"
	try restart 15 on "$n" vp cluster restart "$n"
done
echo 'sleep 1; if [ -e /dev/shm/final ]; then echo final; else echo draft; fi' >frame
try shot 30 on 3 vp run -c 'touch /dev/shm/final; for f in 1 2 3 4; do need sh frame & done; wait; rm /dev/shm/final'
expect 0 "final final final final"
