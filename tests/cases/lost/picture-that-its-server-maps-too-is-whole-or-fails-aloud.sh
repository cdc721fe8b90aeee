# A worker is the file server of a mount that the farm ignores. A frame there, and one on a client, each fill their own part of one picture
# through a shared mapping. It has both parts, or the job says why not. Control: both frames are on the client.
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
for order in "client $(either server client)" "$(either server client) client"; do
	rm -rf first over
	echo .. >server/picture
	try job 30 on 1 vp run -c "need -t ${order% *} ./tile 0 & need -t ${order#* } ./tile 1; mkdir over; wait \$!"
	output=$(cat server/picture)
	seen+=", and the picture is '$output'"
	expect_or_failure AB 'mapped for writing on two machines|file server'
done

# Two machines' own disks share no file, though it has one path and one inode on both. Nor do the files count that a program has unmapped.
rm -rf first over
mkdir own
for n in 2 3; do on "$n" sh -c 'mount -t tmpfs tmpfs own; echo .. >own/picture'; done
on 1 sh -c 'mount -t tmpfs tmpfs own; echo .. >own/picture'
sed 's|files/picture|own/picture|' tile >own.py
cat >many.py <<'END'
import mmap, os
for n in range(13000):
    with open(f"own/{n}", "w+") as file:
        file.truncate(1)
        mmap.mmap(file.fileno(), 1).close()
END
try job 90 on 1 vp run -c 'need -t client python3 own.py 0 & need -t server python3 own.py 1; mkdir over; wait $! && python3 many.py'
expect 0 ''
