# `vp run shot <list` on NFS. A frame adds a line to the list, and the script, which has waited for it, reads that line too. Control: plain Linux.
plan='--tag 2=far' machines 2
caching='' file_server 1 2
echo one >server/list
echo 'read -r first; need -t far sh -c "echo two >>files/list" </dev/null; read -r second; echo $first $second' >shot
try job 20 on 1 sh -c "$(either 'vp run' "PATH=/mnt/lib/plain:$PATH dash") shot <files/list"
expect 0 'one two'
