# The client's output is a file on its own disk, with the same inode number, last change and size as a log on the file server. Each gets only its own lines.
# Control: the numbers differ.
machines 2
file_server 1 2
mkdir disk
on 1 mount -t tmpfs tmpfs disk
echo earlier >server/log
wanted=$(stat -c %i server/log)
on 1 python3 -c '
import os, sys
while os.fstat(file := os.open("disk/out", os.O_CREAT)).st_ino < int(sys.argv[1]):
    os.close(file)
    os.unlink("disk/out")' "$(either "$wanted" 0)"
control || [ "$(on 1 stat -c %i disk/out)" = "$wanted" ]
try shot 30 on 1 sh -c "
	{ echo printed; touch -d @1700000000 disk/out server/log; vp run --place here -c 'migrate 2; echo noted >>files/log'; } >disk/out &&
	cat disk/out && echo and && cat server/log"
expect 0 "printed and earlier noted"
