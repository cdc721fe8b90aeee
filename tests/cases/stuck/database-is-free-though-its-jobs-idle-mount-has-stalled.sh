# A script wrote to an SQLite database, closed it, and now waits for a frame on another machine. The mount on the script's machine stalls.
# The frame can still write to the database. Control: nothing stalls.
machines 3
file_server 1 2 3
await on 2 mountpoint -q files
cat >frame <<'END'
#!/usr/bin/python3
import sqlite3
db = sqlite3.connect("files/shot.db", isolation_level=None)
db.executescript("create table if not exists tiles(n); insert into tiles values(1)")
print(db.execute("select count(*) from tiles").fetchone()[0])
db.close()
END
chmod +x frame
start shot on 1 vp run --place here -c 'migrate 2; ./frame; (migrate 3; echo away; until [ -e go ]; do sleep 0.1; done; exec ./frame)'
await said shot away
sleep 6 # Nothing shows when an idle claim is given up.
trigger signal STOP view2
: >go
finish shot 20
signal CONT view2
expect 0 "1 away 2"
