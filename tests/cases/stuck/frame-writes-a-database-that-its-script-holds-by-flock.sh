# A script holds flock on its SQLite database, to keep a second run out. Its frame on
# another machine can still write to it, since flock and record locks meet only on NFS. Control: they run on one machine.
machines 3
: >shot.db
cat >frame <<'END'
#!/usr/bin/python3
import sqlite3
sqlite3.connect("shot.db", timeout=3).executescript("create table tiles(n)")
print("written")
END
chmod +x frame
try shot 25 on 1 vp run --place here -c 'exec 9<shot.db; flock 9; (exec 9<&-; migrate $1; exec ./frame)' shot "$(either 3 1)"
expect 0 written
