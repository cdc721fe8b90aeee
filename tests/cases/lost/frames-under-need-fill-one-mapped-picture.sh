# Frames that each need a whole machine fill their own rows of one picture through a shared mapping. A new picture has all their rows, since
# they wait for room on one machine. An older one has too, or the job fails. Control: they have no need.
vp() { if [ "${2:-}" = plan ]; then command vp "$@" --cores 1; else command vp "$@"; fi; }
machines 3
file_server 1 2 3
cat >frame <<'END'
#!/usr/bin/python3
import mmap, os, sys, time
open(f"began{sys.argv[2]}{sys.argv[1]}", "w").close()
while not all(os.path.exists(f"began{sys.argv[2]}{n}") for n in range(3)): time.sleep(0.02)
with open("files/" + sys.argv[2], "r+b") as file, mmap.mmap(file.fileno(), 0) as picture:
    picture[int(sys.argv[1])::3] = b"x" * 1000
    time.sleep(0.5)
END
chmod +x frame
frames="for n in 0 1 2; do $(either need '') ./frame \$n \$1 & done; wait; tr -d '\0' <files/\$1 | wc -c"
try shot 40 on 1 vp run -c "head -c 3000 /dev/zero >files/new; $frames" shot new
expect 0 3000
head -c 3000 /dev/zero >server/older
touch -d yesterday server/older
try shot 40 on 1 vp run --place "$(either auto here)" -c "$frames" shot older
expect_or_failure 3000 'mapped for writing on two machines'
