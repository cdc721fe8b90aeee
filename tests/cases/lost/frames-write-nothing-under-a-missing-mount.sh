# One machine came up without the project's mount. Frames that name the project by its full path all write to the file server, or the
# job fails. Control: every machine has the mount.
plan='--cores 1' machines 4
file_server 1 2 3 $(either '' 4)
try job 30 on 1 vp run -c 'for f in $(seq 12); do need sh -c "sleep 0.3; mkdir -p /mnt/files/out; echo >/mnt/files/out/$f" & done
	wait; ls files/out | wc -l'
expect_or_failure 12
