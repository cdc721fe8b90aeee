# A kept frame has half of its picture unsent, and prints much to its --log, when its machine is cut off. It goes on when the machine
# is back. Control: its log is not on the file server.
. lib/served_by_network.sh
. lib/kept.sh
declared='--exact fuse --exact overlay' plan='--cores 1 --tag 4=far' machines 4
caching=actimeo=0 networked_file_server 1 2 3 4
ask='on 1'
install /dev/stdin server/render <<'END'
#!/usr/bin/python3
import os, time
with open("1.exr", "wb", buffering=0) as picture:
    picture.write(os.environ["VP_ATTEMPT"].encode())
    while not os.path.exists("/mnt/go"):
        os.write(1, b"x" * 32768)
        open("/mnt/begun", "w").close()
        time.sleep(0.1)
END
start shot on 1 env -C files vp run --place here -c "need --keep=60 -t far --retry 1 --log $(either log /mnt/log) ./render"
await test -e begun
await has_gate 4
unplug 4
await awaits_machine
heal
await all_up 4
touch go
finish shot 40
[ "$status: $(cat server/1.exr)" = '0: 1' ] || fail "$seen, and the picture is of attempt $(cat server/1.exr)"
