# An artist's two shots only read one catalogue, an SQLite database in WAL mode. Their renderers hold a socket, as for a licence, and so
# cannot move. The first has the catalogue open while it works, and the second reads it too. Control: they run on one machine.
machines 3
cat >frame <<'END'
#!/usr/bin/python3
import socket, sqlite3, sys, time
licence = socket.create_server(("", 0))
db = sqlite3.connect("file:assets.db?mode=ro", uri=True, timeout=1)
print(db.execute("select count(*) from assets").fetchone()[0], flush=True)
time.sleep(int(sys.argv[1]))
END
chmod +x frame
python3 -c 'import sqlite3; sqlite3.connect("assets.db").executescript("pragma journal_mode=wal; create table assets(n); insert into assets values(1)")'
start first on 1 vp run --place here -c 'migrate 2; exec ./frame 1000'
await said first 1
try second 30 on 1 vp run --place here -c 'migrate $1; exec ./frame 0' shot "$(either 3 2)"
expect 0 1
