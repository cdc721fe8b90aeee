# A worker is the file server of a mount that the farm ignores. A frame there, and one on a client, each fill their own part of one picture
# through a shared mapping. It has both parts, and the job gives 0. Control: both frames are on the client.
plan='--cores 2 --tag 2=server --tag 3=client' machines 3
caching='' file_server 1 3
on 2 mount --bind server files
install /dev/stdin tile <<'END'
#!/usr/bin/python3
import mmap, os, sys, time
def await_file(path):
    while not os.path.exists(path): time.sleep(0.01)
part = int(sys.argv[1])
if part: await_file("first")
picture = mmap.mmap(os.open("files/picture", os.O_RDWR), 2)
picture[part] = ord("A") + part
if not part:
    os.mkdir("first")
    await_file("over")
picture.flush()
END
echo .. >server/picture
try job 30 on 1 vp run -c "need -t client ./tile 0 & need -t $(either server client) ./tile 1; mkdir over; wait \$!"
output=$(cat server/picture)
seen+=", and the picture is '$output'"
expect 0 AB
