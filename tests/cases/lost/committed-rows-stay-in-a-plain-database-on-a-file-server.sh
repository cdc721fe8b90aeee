# Four frames commit rows to one SQLite database with its default journal, whose locks
# are on later bytes. Two of them read it through a mapping. All the rows are in it afterwards. Control: plain Linux.
machines 4
locking=prompt_locks file_server 1 2 3 4
cat >frame <<'END'
#!/usr/bin/python3
import os, sqlite3, sys, time
db = sqlite3.connect("files/shot.db", timeout=20, isolation_level=None)
if sys.argv[1] == "create":
    db.executescript("create table tiles(n)")
elif sys.argv[1] == "count":
    print(db.execute("select count(*) from tiles").fetchone()[0])
else:
    db.execute(f"pragma mmap_size={int(sys.argv[2]) % 2 << 20}")
    for tile in range(30):
        db.execute("insert into tiles values(?)", (tile,))
        time.sleep(0.02)
END
cat >shot <<'END'
#!/bin/bash -e
./frame create
for n in 1 2 3 4; do ./frame add $n & frames+=($!); done
for frame in "${frames[@]}"; do wait $frame; done
./frame count
END
chmod +x frame shot
try shot 25 on 1 $(either "vp run" env) ./shot
expect 0 120
