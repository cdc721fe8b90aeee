# A frame of root's job that runs as an ordinary user changes setuid and setgid files that it was given open: at an offset, by
# truncation, and with writev. Each loses those bits, and one that root itself writes keeps them. Control: the frame stays where
# the files are open.
machines 2
for name in at-offset truncated gathered roots; do install -m 6777 /dev/null $name; done
cat >frame <<'END'
#!/usr/bin/python3
import os
os.write(6, b"own\n")
os.setgid(61101)
os.setuid(61101)
os.pwrite(3, b"planted\n", 0)
os.ftruncate(4, 1)
os.writev(5, [b"planted", b"\n"])
END
chmod +x frame
try shot 20 on 1 vp run --place here -c 'exec 3<>at-offset 4<>truncated 5<>gathered 6<>roots; (migrate $1 && exec ./frame) & wait $!' vsh "$(either 2 1)"
expect 0 ""
modes=$(stat -c %a at-offset truncated gathered roots | xargs)
[ "$modes" = "777 777 777 6777" ] || fail "the modes are $modes"
