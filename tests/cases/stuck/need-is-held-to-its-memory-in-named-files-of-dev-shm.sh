# A frame under `need -m 64M` puts 300 MiB in files of /dev/shm. It is killed for memory. Control: it keeps them in itself.
cat >render <<'END'
#!/usr/bin/python3
import sys, time
kept = []
for part in range(30):
    if sys.argv[1] == "itself":
        kept.append(b"x" * (10 << 20))
    else:
        with open(f"/dev/shm/part{part}", "wb") as file:
            file.write(b"x" * (10 << 20))
time.sleep(8)
END
chmod +x render
cluster 3
try job 30 vp run -c 'need -m 64M ./render $1 & wait $!; echo "$WAIT_REASON"' vsh "$(either files itself)"
expect 0 'killed for memory'
