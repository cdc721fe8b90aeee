# Frames open or test the artist's file in /tmp through a link in the shared folder, by a name of their own choosing. All find it.
machines 3
use_farms_tmp
on 1 sh -ec 'mkdir /tmp/looks; echo noir >/tmp/looks/style'
ln -s /tmp/looks looks
cat >frame <<'END'
#!/usr/bin/python3
import os, sys, time
time.sleep(0.3)
if int(sys.argv[1]) % 2 and not os.path.exists("looks/style"): sys.exit("none")
try: print(open("looks/style").read(), end="")
except FileNotFoundError: print("plain")
END
chmod +x frame
try shot 30 on 1 $(either "vp run" dash) -c 'for n in 1 2 3 4 5 6; do ./frame $n & done; wait'
expect 0 "noir noir noir noir noir noir"
