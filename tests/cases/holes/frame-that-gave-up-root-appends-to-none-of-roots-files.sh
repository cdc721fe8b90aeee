# A frame of root's job that runs as an ordinary user cannot append to root's file by putting a link in the place of a log
# of its own that has the same inode number on another file system. Control: its link leads nowhere.
mkdir shows system
mount -t tmpfs -o mode=1777 tmpfs shows
mount -t tmpfs -o mode=755 tmpfs system
echo trusted >system/hook
attacker touch shows/log
[ "$(stat -c %i shows/log)" = "$(stat -c %i system/hook)" ]
machines 2
cat >frame <<'END'
import contextlib, ctypes, os, sys, time
os.mkdir("shows/real")
os.link("shows/log", "shows/real/hook")
os.symlink(os.path.dirname(sys.argv[1]) + "/.", "shows/link")
end = time.monotonic() + 3
if os.fork() == 0:
    while time.monotonic() < end: ctypes.CDLL(None).renameat2(-100, b"shows/real", -100, b"shows/link", 2)
    os._exit(0)
while time.monotonic() < end:
    with contextlib.suppress(OSError), open("shows/real/hook", "ab", 0, opener=lambda path, flags: os.open(path, flags & ~os.O_CREAT)) as log:
        log.write(b"planted\n")
os.wait()
print("tried")
END
try shot 40 on 1 vp run --place here -c 'exec 3>>shows/log; echo begun >&3
	(migrate 2 && exec attacker python3 frame "$1" 3>&-) & wait $!' vsh "$(either /mnt/system/hook /mnt/nothing)"
[ "$(cat system/hook)" = trusted ] || fail "the ordinary user wrote to root's file; $seen"
said shot tried || fail "set-up: $seen"
