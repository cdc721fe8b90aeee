# A job has a database in WAL mode open when its machine's mount stalls. The artist ends that job, and runs another on a healthy machine,
# which can write to the database. Control: nothing stalls.
machines 3
file_server 1 2 3
await on 2 mountpoint -q files
cat >frame <<'END'
#!/usr/bin/python3
import sqlite3, sys, time
db = sqlite3.connect("files/shot.db", isolation_level=None)
db.executescript("pragma journal_mode=wal; create table if not exists tiles(n); insert into tiles values(1)")
print(db.execute("select count(*) from tiles").fetchone()[0], flush=True)
time.sleep(int(sys.argv[1]))
END
chmod +x frame
start first on 1 vp run --place here -c 'migrate 2; exec ./frame 1000'
await said first 1
trigger signal STOP view2
sleep 2
signal TERM first
await ended first
sleep 4 # Nothing shows when a claim is given up.
try second 20 on 1 vp run --place here -c 'migrate 3; exec ./frame 0'
signal CONT view2
expect 0 2
