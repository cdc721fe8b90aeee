# A job once wrote to a database in WAL mode, closed it, and works on. Later its machine's mount stalls. Another job, which has nothing on
# that machine, can still write to the database. Control: nothing stalls.
machines 3
file_server 1 2 3
await on 2 mountpoint -q files
cat >frame <<'END'
#!/usr/bin/python3
import sqlite3
db = sqlite3.connect("files/shot.db", isolation_level=None)
db.executescript("pragma journal_mode=wal; create table if not exists tiles(n); insert into tiles values(1)")
print(db.execute("select count(*) from tiles").fetchone()[0])
db.close()
END
chmod +x frame
start first on 1 vp run --place here -c 'migrate 2; ./frame; echo over; sleep 1000'
await said first over
sleep 6 # Nothing shows when an idle claim is given up, which takes a second.
trigger signal STOP view2
try second 30 on 1 vp run --place here -c 'migrate 3; ./frame'
signal CONT view2
expect 0 2
