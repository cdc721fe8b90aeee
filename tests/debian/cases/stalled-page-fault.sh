# The file server is silent, and a job's only frame waits in a page fault. `vp jobs` names the file.
trap unstall EXIT
for mount in $mounts; do
	folder "$mount"
	head -c 20M /dev/zero >texture
	cat >frame.py <<-'EOF'
		import mmap, os, time
		texture = mmap.mmap(os.open("texture", os.O_RDONLY), 0, prot=mmap.PROT_READ)
		print("ready", flush=True)
		while not os.path.exists("/run/stalled"): time.sleep(0.2)
		print(texture[10 << 20])
	EOF
	begin need -t second python3 -S frame.py
	stall
	texture=$FOLDER/texture
	export FOLDER=/usr
	on 2 touch /run/stalled
	within 20 eval 'ann timeout 20 vp jobs | grep "$texture"' || fault "vp jobs does not name $texture"
	on 2 rm /run/stalled
	unstall
	finish
	check "the job, on $mount" '0: 0' "$ended"
done
