# FIONREAD says how many bytes a pipe holds, also if that is the job's stdin. Control: plain Linux.
cat >count.py <<'END'
import fcntl, select, struct, termios
select.select([0], [], [])
print(*struct.unpack("i", fcntl.ioctl(0, termios.FIONREAD, bytes(4))))
END
trigger cluster 1
try job 20 bash -c "echo 12345 | $(either 'vp run' '') python3 count.py"
expect 0 6
