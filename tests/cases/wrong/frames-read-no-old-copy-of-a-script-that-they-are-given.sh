# One machine has missed an upgrade of a script that frames source, or give to an interpreter. No frame uses the old one, or the job fails.
# Control: every machine has the new one.
plan='--cores 1' machines 4
for n in 1 2 3 4; do on $n sh -c 'mount -t tmpfs tmpfs /opt; echo "sleep 0.3; echo new" >/opt/render'; done
trigger on 3 sed -i s/new/old/ /opt/render
for way in 'need sh' .; do
	try job 30 on 1 vp run -c "for f in \$(seq 12); do $way /opt/render & done | sort -u"
	expect_or_failure new
done
