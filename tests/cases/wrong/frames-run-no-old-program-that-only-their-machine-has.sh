# One machine still has an old renderer in a folder that comes first on the PATH, and frames find theirs through `timeout`. No frame
# uses the old one, or the job fails. Control: no machine has it.
plan='--cores 2' machines 2
for n in 1 2; do
	on $n sh -ec 'mount -t tmpfs tmpfs /opt; mkdir /opt/old /opt/new; printf "#!/bin/sh\nsleep 0.3; echo new\n" | install /dev/stdin /opt/new/render'
done
trigger on 2 sh -c 'sed s/new/old/ /opt/new/render | install /dev/stdin /opt/old/render'
try job 30 on 1 env PATH="/opt/old:/opt/new:$PATH" vp run -c 'for f in 1 2 3 4; do need timeout 9 render & done | sort -u'
expect 0 new
# A search of the PATH goes on past it, as on the model, so no frame is lost either.
for way in 'env render' 'python3 -Sc "import subprocess; subprocess.run(\"render\")"'; do
	try job 30 on 1 env PATH="/opt/old:/opt/new:$PATH" vp run -c "for f in 1 2 3 4; do need $way & done; wait"
	expect 0 'new new new new'
done
