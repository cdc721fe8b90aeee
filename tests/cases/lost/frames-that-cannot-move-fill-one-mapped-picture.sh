# Four frames each fill their own rows of one picture on the file server, through a shared mapping and with no lock, as numpy.memmap does.
# Each holds a socket, as for a licence, and so cannot move. The picture has every frame's rows, or the job fails and says why. Control: plain Linux.
machines 4
file_server 1 2 3 4
cat >frame <<'END'
#!/usr/bin/python3
import mmap, os, socket, sys, time
licence = socket.create_server(("", 0))
mine = int(sys.argv[1])
with open("files/picture", "r+b") as file, mmap.mmap(file.fileno(), 0) as picture:
    for row in range(mine - 1, 400, 4):
        picture[row * 100:row * 100 + 100] = b"x" * 100
        if row < 4:
            open(f"began{mine}", "w").close()
            while not all(os.path.exists(f"began{n}") for n in (1, 2, 3, 4)): time.sleep(0.05)
    picture.flush()
END
cat >shot <<'END'
#!/bin/bash -e
head -c 40000 /dev/zero >files/picture
for n in 1 2 3 4; do ./frame $n & frames+=($!); done
for frame in "${frames[@]}"; do wait $frame; done
tr -d '\0' <files/picture | wc -c
END
chmod +x frame shot
try shot 25 on 1 $(either "vp run" env) ./shot
expect_or_failure 40000 'mapped for writing on two machines'
[ "$status" = 0 ] || grep -q 'picture was changed while the job had it mapped' shot.err || fail "$seen"
