# An artist starts two shots from one workstation, which has no node. A frame of each commits rows to one SQLite database in WAL mode on the file server.
# All the rows are in it afterwards. Control: she starts them from a machine that has a node.
machines 4
workstation
file_server 1 2 3 4 9
cat >frame <<'END'
#!/usr/bin/python3
import os, sqlite3, sys, time
db = sqlite3.connect(f"files/shots{os.environ['ROUND']}.db", timeout=20, isolation_level=None)
if sys.argv[1] == "create":
    db.executescript("pragma journal_mode=wal; create table tiles(n)")
elif sys.argv[1] == "count":
    print(db.execute("select count(*) from tiles").fetchone()[0])
else:
    open("began-" + sys.argv[1], "w").close()
    while not (os.path.exists("began-a") and os.path.exists("began-b")): time.sleep(0.02)
    for tile in range(30):
        db.execute("insert into tiles values(?)", (tile,))
        time.sleep(0.02)
    print(os.uname().nodename)
END
chmod +x frame
for round in 1 2 3 4 5; do
	export ROUND=$round
	rm -f began-*
	on 1 ./frame create
	for shot in a b; do start $shot on "$(either 9 1)" vp run -c "./frame $shot & wait \$!"; done
	finish a 25; first="$seen"; [ "$status" = 0 ] || fail "$seen"
	finish b 25; second="$seen"; [ "$status" = 0 ] || fail "$seen"
	try count 10 on 1 ./frame count
	[ "$output" = 60 ] || fail "$output rows of 60; $first; $second"
done
