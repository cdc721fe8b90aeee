# Two kept frames on two machines each run their renderer in a rootless container, as Apptainer and bubblewrap do, and append to one log
# there. One has the shared folder at another path. No line is lost, or the job fails. Control: one runs after the other.
declared='--exact fuse --exact overlay' plan='--cores 1 --tag 2=second --tag 3=third' machines 3
caching=actimeo=0 file_server 1 2 3
install /dev/stdin server/render <<-'END'
	#!/bin/sh
	[ $1 = second ] || { mount --bind . /opt; cd /opt; }
	exec >>shot.log
	touch /mnt/$1.ready
	for tenth in $(seq 50); do [ -e /mnt/second.ready -a -e /mnt/third.ready ] || sleep 0.1; done
	for row in $(seq 300); do echo "$1 $row"; sleep 0.01; done
END
try shot 60 on 1 env -C files victim vp run --place here -c "for tag in second third; do
	need --keep --retry 0 -t \$tag unshare --user --map-root-user --mount ./render \$tag $(trigger echo '&')
done; wait"
[ "$status" != none ] || fail "$seen"
lines=$(sort -u server/shot.log | grep -acE '^(second|third) [0-9]+$')
[[ $status != 0 || $lines = 600 ]] || fail "$seen, but the log has $lines of 600 lines"
! control || expect 0 ''
