# An encoder under `need --retry` gives its output its full size first, and is lost with its node half way through.
# The next attempt starts afresh, or the job fails. Control: no node fails.
cat >frame <<'END'
#!/usr/bin/python3
import os, time
os.ftruncate(1, 12); os.write(1, b"HEAD")
open("begun", "w")
while not os.path.exists("go"): time.sleep(0.1)
os.write(1, b"bodytail")
END
chmod +x frame
printf 'old old old ' >result
vp cluster up --nodes 7 --cores 2 --tag 3,5=render >/dev/null
vp drain 3 >/dev/null
start job env VP_NODE=1 vp run --place here -c 'need -t render --retry 1 ./frame >result; exit'
await test -e begun
vp undrain 3 >/dev/null
trigger vp cluster restart 5 >/dev/null
touch go
finish job 20
[[ $status != 0 && $status != none ]] && ! control || [ "$(cat -v result)" = HEADbodytail ] || fail "the result is '$(cat -v result)'; $seen"
