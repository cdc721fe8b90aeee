# One machine came up without the project's mount. Frames that name the project by its full path all write to the file server, whether
# the job is submitted on a client of that server or on the server itself. Control: every machine has the mount.
plan='--cores 1' machines 4
file_server 1 3 $(either '' 4)
on 2 mount --bind server files
mkdir server/scenes
for model in 1 2; do
	for frame in 'need sh -c "sleep 0.3; mkdir -p /mnt/files/$shot/out; echo >/mnt/files/$shot/out/$f"' '{ sleep 0.3; echo >/mnt/files/$shot/$f; }'; do
		shot=$(mktemp -d server/XXXX)
		try job 30 on $model env shot="${shot#*/}" vp run -c "for f in \$(seq 8); do $frame & done; wait"
		[[ $status = 0 && $(find "$shot" -type f | wc -l) = 8 && -z $(ls files) ]] || fail "$seen"
	done
done
