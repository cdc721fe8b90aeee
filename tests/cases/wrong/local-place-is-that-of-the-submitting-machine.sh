# Every machine has other files under the same names on its own disk. However a shot comes to a name there, its frames use the disk of the
# machine where it was submitted. A job from a workstation has no such disk, and fails aloud. Control: the disks are alike, and it has none.
machines_with_disks 3
workstation
for n in 1 2 3; do on $n sh -c "mkdir ssd/bin; echo scene$(either $n 3) >ssd/scene; printf '#!/bin/sh\ncat /mnt/ssd/scene\n' >ssd/bin/show; chmod +x ssd/bin/show"; done
trigger on 1 rm ssd/bin/show
trigger on 2 touch ssd/bin/stray
mkdir shot
ln -s ../ssd/scene shot/link
cat >frames <<'END'
for frame in 1 2; do (migrate $frame; eval "$1") & wait $! || exit; done
END
while read -r way; do
	try job 30 on 3 vp run --place here frames "$way"
	[ "$status: $output" = '0: scene3 scene3' ] || fail "$way: $seen"
done <<'END'
read -r line <shot/link; echo "$line"
cat "$(printf /mnt/s%s/scene sd)"
cd ssd && cat scene
dash -c 'cat shot/link'
bash -c 'cd /mnt/ssd/bin; ./show'
PATH=/mnt/ssd/bin:$PATH; show
set -- ssd/bin/*; [ $# = 1 ] && "$1"
python3 -c 'import os; print(*[open("ssd/scene").read().strip() for name in os.listdir("ssd/bin")])'
python3 -c 'import subprocess; subprocess.run(["/mnt/ssd/bin/show"], check=True)'
need /mnt/ssd/bin/show
need -i ssd/scene -o shot/out$frame sh -c "cat ssd/scene | tee shot/out$frame"
END
try job 30 on 3 vp run --place random -c 'for frame in 1 2 3 4; do ssd/bin/show; done'
expect 0 'scene3 scene3 scene3 scene3'
if ! control; then
	try job 20 on 9 env VP_TICKET=/run/ticket9 vp run -c 'cat /mnt/ssd/sce"ne"'
	[[ $status = 126 && -z $output ]] && grep -q local_places job.err || fail "from a workstation: $seen"
fi
