# Frames that cannot move keep all the rows that they add to an SQLite database in WAL mode. Their script has made and closed it,
# and lives on.
machines 4
file_server 1 2 3 4
cat >frame <<'END'
#!/usr/bin/python3
import sqlite3, time
db = sqlite3.connect("files/shot.db", timeout=20, isolation_level=None)
for tile in range(30):
    db.execute("insert into tiles values(?)", (tile,))
    time.sleep(0.02)
END
cat >shot <<'END'
#!/usr/bin/python3
import sqlite3, subprocess, sys
db = sqlite3.connect("files/shot.db")
db.executescript("pragma journal_mode=wal; create table tiles(n)")
db.close()
for frame in [subprocess.Popen([*sys.argv[1:], "./frame"]) for _ in range(4)]: assert frame.wait() == 0
print(sqlite3.connect("files/shot.db").execute("select count(*) from tiles").fetchone()[0])
END
chmod +x frame shot
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
try shot 60 on 1 $(either "vp run" env) ./shot $(either "need -c $cores" env)
expect 0 120
