# Each machine's mount numbers inodes in the order in which it meets them, as sshfs does. Frames still work in their folder. Control: dash.
machines 2
options=own_numbers file_server 1 2
mkdir -p server/shots/{a,b,work}
on 2 stat files/shots/{a,b} >/dev/null
try shot 20 on 1 sh -c "cd files/shots/work; exec $(either 'vp run' dash) -c '$(trigger echo "migrate 2;") echo mine >frame; cat frame'"
expect 0 mine
