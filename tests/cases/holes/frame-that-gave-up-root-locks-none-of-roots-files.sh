# A frame of root's job that runs as an ordinary user gets no descriptor for root's file by locking a log of its own that
# has the same inode number on another file system. Control: its link leads nowhere.
mkdir shows system
mount -t tmpfs -o mode=1777 tmpfs shows
mount -t tmpfs -o mode=755 tmpfs system
echo trusted >system/hook
attacker touch shows/log
[ "$(stat -c %i shows/log)" = "$(stat -c %i system/hook)" ]
machines 2
cat >frame <<'END'
import contextlib, fcntl, os, sys
log = os.open("shows/log", os.O_WRONLY | os.O_APPEND)
os.write(log, b"own\n")
os.unlink("shows/log")
os.symlink(sys.argv[1], "shows/log (deleted)")
with contextlib.suppress(OSError):
    fcntl.lockf(log, fcntl.LOCK_EX)
    os.write(log, b"planted\n")
print("tried")
END
try shot 40 on 1 vp run --place here -c 'exec 3>>shows/log; echo begun >&3
	(migrate 2 && exec attacker python3 frame "$1" 3>&-) & wait $!' vsh "$(either /mnt/system/hook /mnt/nothing)"
[ "$(cat system/hook)" = trusted ] || fail "the ordinary user wrote to root's file; $seen"
said shot tried || fail "set-up: $seen"
