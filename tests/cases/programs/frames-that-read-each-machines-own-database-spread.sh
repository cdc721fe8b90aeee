# Frames that only read a database of which every machine has a copy spread over the farm, and the job succeeds.
machines 4
use_farms_tmp
sqlite3 assets.db 'create table assets(name); insert into assets values("tree")'
for n in 1 2 3 4; do on $n cp -p assets.db /var/tmp; done
cat >frame <<'END'
#!/usr/bin/python3
import os, sqlite3, time
db = sqlite3.connect("file:/var/tmp/assets.db?mode=ro", uri=True)
db.execute("select * from assets").fetchall()
time.sleep(1)
print(os.uname()[1])
END
chmod +x frame
try shot 30 on 1 vp run -c 'for i in 1 2 3 4 5 6 7 8; do ./frame & done; wait'
[[ $status = 0 && $(sort -u shot.out | wc -l) -ge 3 ]] || fail "$seen"
