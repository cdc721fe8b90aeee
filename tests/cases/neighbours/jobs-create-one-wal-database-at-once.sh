# Two jobs of one artist create one SQLite database in WAL mode on the file server at the same moment, on different machines.
# Each commits a row. That is tried several times. Control: they run on one machine.
machines 3
file_server 1 2 3
cat >frame <<'END'
#!/usr/bin/python3
import os, sqlite3, sys, time
def meet(name):
    open(name + sys.argv[1], "w").close()
    while not all(os.path.exists(name + job) for job in "ab"): time.sleep(0.001)
meet("began")
db = sqlite3.connect("files/shot.db", timeout=20, isolation_level=None)
while True:
    try: db.execute("pragma journal_mode=wal"); break
    except sqlite3.OperationalError as error:
        if "locked" not in str(error): raise
db.executescript("create table if not exists tiles(n); insert into tiles values(1)")
END
chmod +x frame
for round in $(seq 20); do
	rm -f began? server/shot.db*
	start a on 1 vp run --place here -c 'migrate 2; exec ./frame a'
	start b on 1 vp run --place here -c 'migrate $1; exec ./frame b' shot "$(either 3 2)"
	for job in a b; do finish $job 30; expect 0 ""; done
done
