# One machine lacks the renderer, which frames start through `timeout`, bash or Python. It is passed over. Control: every machine has it.
plan='--cores 1' machines 4
for n in 1 2 3 4; do on $n sh -c 'mount -t tmpfs tmpfs /opt; cp /bin/sleep /opt/render'; done
trigger on 3 rm /opt/render
for way in 'timeout 9 render 0.3' 'bash -c "render 0.3 || exit"' 'python3 -Sc "import subprocess; subprocess.run([\"render\", \"0.3\"], check=True)"'; do
	try job 30 on 1 env PATH="/opt:$PATH" vp run -c "for f in \$(seq 12); do need $way && echo & done | wc -l"
	expect 0 12
done
