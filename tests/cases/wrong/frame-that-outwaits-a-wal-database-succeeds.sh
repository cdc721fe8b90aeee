# A frame that cannot move waits 23 s for a database that another machine has open. The job succeeds if SQLite goes on trying and
# gets in, and fails if the frame gives up, even in silence. Control: on plain Linux nobody waits.
machines 2
file_server 1 2
cat >frame <<'END'
#!/usr/bin/python3
import os, socket, sqlite3, sys, time
name, patience = sys.argv[1], float(sys.argv[2])
is_first = socket.gethostname() == "render1" and not os.path.exists(name)
while not is_first and not os.path.exists(name): time.sleep(0.1)
db = sqlite3.connect(f"files/{name}.db", timeout=patience, isolation_level=None)
if is_first: db.executescript("pragma journal_mode=wal; create table tiles(n)")
try: db.execute("insert into tiles values(1)")
except sqlite3.OperationalError: open(name + ".over", "w"); sys.exit()
if is_first:
    open(name, "w").close()
    until = time.time() + (23 if patience > 1 else 60)
    while time.time() < until and not os.path.exists(name + ".over"): time.sleep(0.1)
else:
    print(db.execute("select count(*) from tiles").fetchone()[0])
    open(name + ".over", "w")
END
chmod +x frame
shot() {
	if control; then on 1 dash -c "./frame $* & until [ -e $1 ]; do sleep 0.1; done; ./frame $*; wait"
	else on 1 vp run --place here -c "./frame $* & (migrate 2; cd /dev/shm; exec env -C /mnt ./frame $* 3<.); wait"; fi
}
start patient shot first 50
start hasty shot second 1
finish patient 45
expect 0 2
finish hasty 20
expect_or_failure 2 'a database in WAL mode'
