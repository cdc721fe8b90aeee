# Every machine has an old marker on its own disk, which is among `local_places`. A frame edits it with `sed -i`, and removes it. The script that has
# waited for that frame finds it gone, or the job fails. Control: the frame runs on the script's machine.
machines_with_disks 2
for n in 1 2; do on $n touch ssd/done; done
try job 30 on 1 vp run --place here -c "(migrate $(either 2 1); sed -i s/a/b/ ssd/done; rm ssd/done) & wait \$! || exit; [ -e ssd/done ] && echo there || echo gone"
expect 0 gone
