# /dev/fd/3 of a file that has lost its name is read from its start on another node too. Control: the shell stays.
cluster 2
try job 20 env VP_NODE=1 vp run -c "exec 3<>note; rm note; echo first >&3; migrate $(either 2 1); read -r line </dev/fd/3; echo \$line"
expect 0 first
