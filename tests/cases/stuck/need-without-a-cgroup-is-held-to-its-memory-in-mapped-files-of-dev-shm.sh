# A frame under `need -m 64M` puts 300 MiB in files of /dev/shm, and keeps them mapped. It is killed for memory, though the
# daemon has no cgroup. Files that it has closed need one: tests/debian/cases/memory-limits.sh. Control: it keeps them in itself.
cat >render <<'END'
#!/usr/bin/python3
import mmap, sys, time
kept = []
for part in range(30):
    if sys.argv[1] == "itself":
        kept.append(b"x" * (10 << 20))
    else:
        with open(f"/dev/shm/part{part}", "w+b") as file:
            file.truncate(10 << 20)
            kept.append(mmap.mmap(file.fileno(), 0))
            kept[-1].write(b"x" * (10 << 20))
time.sleep(8)
END
chmod +x render
cluster 3
try job 30 vp run -c 'need -m 64M ./render $1 & wait $!; echo "$WAIT_REASON"' vsh "$(either files itself)"
expect 0 'killed for memory'
