# An encoder under `need --retry` goes back to fill in its header, and is then lost with its node.
# Its stdout has nothing but that attempt's output, so it is cut back, or the job fails. Control: no node fails.
cat >frame <<'END'
#!/usr/bin/python3
import os, time
os.write(1, b'????body')
os.lseek(1, 0, os.SEEK_SET)
os.write(1, b'HEAD')
os.lseek(1, 0, os.SEEK_END)
open('begun', 'w')
while not os.path.exists('go'):
    time.sleep(0.1)
os.write(1, b'tail')
END
chmod +x frame
echo one two >list
cat >shot <<'END'
need -t render --retry 1 ./frame >result
exit
END
vp cluster up --nodes 7 --cores 2 --tag 5=render >/dev/null
start job env VP_NODE=1 vp run --place here bash shot
await test -e begun
trigger vp cluster restart 5 >/dev/null
touch go
finish job 20
[[ $status != 0 && $status != none ]] && ! control || [ "$(cat result)" = 'HEADbodytail' ] || fail "the result is '$(cat result)'; $seen"
