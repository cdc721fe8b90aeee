# What exactness costs the file server: the requests of a frame whose machine has run the same frame before.
# Each limit is 1.5 times, or 50 more than, what one refresh of each inode takes without vproc.
# The third run is judged. In the second, the kernel fetches each file's attributes once more, with or without vproc.
# NFS 3 needs lookupcache=none, which asks for every name. It has no limit here.
# The frame runs on the machine that has no coordinator, since one of those writes the history of every job through the same mount.
# Returns of delegations do not count: the kernel makes them by a timer, for the files of the frames before.
declare -A limits=([/v4 imports]=354 [/v4 textures]=56)

requests() {
	FOLDER=/ on 4 awk -v mount="$1" '/^device/ { ours = $5 == mount; table = 0 } ours && table && $1 != "DELEGRETURN:" { sum += $2 } /per-op/ { table = 1 }
		END { print sum }' /proc/self/mountstats
}

for mount in $mounts; do
	folder "$mount"
	mkdir -p show/seq/shot/{tex,py/{0..9}} && cd show/seq/shot || exit
	FOLDER+=/show/seq/shot
	python3 - <<-'EOF'
		import compileall, pathlib
		for i in range(200): pathlib.Path(f"py/{i % 10}/m{i}.py").write_text("x = 1\n")
		for i in range(500): pathlib.Path(f"tex/{i}.tx").write_bytes(b"x" * 65536)
		compileall.compile_dir("py", quiet=1)
	EOF
	cat >imports.py <<-'EOF'
		import os, sys
		sys.path[:1] = [f"{os.getcwd()}/py/{i}" for i in range(10)]
		print(all(__import__(f"m{i}").x for i in range(200)))
	EOF
	cat >textures.py <<-'EOF'
		import os
		print(all(open(f"{os.getcwd()}/tex/{i}.tx", "rb").read() == b"x" * 65536 for i in range(500)))
	EOF
	for load in imports textures; do
		for cache in cold warm warm; do
			before=$(requests "$mount")
			check "$load, on $mount" '0: True' "$(outcome ann timeout 300 vp run need -t fourth python3 -SB $load.py)"
			made=$(($(requests "$mount") - before))
			echo "$load, on $mount, $cache: $made requests"
		done
		before=$(requests "$mount")
		on 4 setpriv --reuid ann --regid ann --init-groups python3 -SB $load.py
		echo "$load, on $mount, without vproc: $(($(requests "$mount") - before)) requests"
		limit=${limits[$mount $load]:-}
		[ -z "$limit" ] || ((made <= limit)) || fault "$load, on $mount: $made requests, where $limit are allowed"
	done
done
