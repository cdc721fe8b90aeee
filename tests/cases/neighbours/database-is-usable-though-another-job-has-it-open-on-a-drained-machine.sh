# A long job has a database in WAL mode open on a machine that is then drained. The same artist's next job can still use it. Control: no drain.
machines 3
cat >frame <<'END'
#!/usr/bin/python3
import sqlite3, sys, time, os
db = sqlite3.connect("shot.db", isolation_level=None)
db.executescript("pragma journal_mode=wal; create table if not exists tiles(n); insert into tiles values(1)")
print(db.execute("select count(*) from tiles").fetchone()[0], flush=True)
time.sleep(int(sys.argv[1]))
END
chmod +x frame
start first on 1 vp run --place here -c 'migrate 2; exec ./frame 1000'
await said first 1
trigger start drain on 1 vp drain 2
trigger await eval 'on 1 vp nodes --json | jq -e ".[1].state == \"draining\"" >/dev/null'
try second 35 on 1 vp run --place here -c 'exec ./frame 0'
expect 0 2
