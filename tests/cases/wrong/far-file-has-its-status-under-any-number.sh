# A far program's stdin and stdout are files, and it has a pipe too. However it gets another descriptor of either file, fstat shows that file.
in_job 'same' <<'EOF'
#!/bin/bash
cat >frame.py <<'END'
import fcntl, os, socket, stat, subprocess
one, other = socket.socketpair()
wrong = []
for fd, access in (0, os.O_RDONLY), (1, os.O_WRONLY | os.O_APPEND):
    socket.send_fds(one, [b"x"], [fd])
    copies = {"itself": fd, "dup": os.dup(fd), "fcntl": fcntl.fcntl(fd, fcntl.F_DUPFD, 40), "dup2": os.dup2(fd, 2),
              "opened": os.open(f"/dev/fd/{fd}", access), "path": os.open(f"/dev/fd/{fd}", os.O_PATH),
              "passed": socket.recv_fds(other, 1, 1)[1][0]}
    wrong += [f"{how}{fd}" for how, copy in copies.items() if not stat.S_ISREG(os.fstat(copy).st_mode)]
    if b"regular" not in subprocess.check_output(["stat", "-c", "%F", "-"], stdin=fd):
        wrong.append(f"child{fd}")
print(*wrong or ["same"])
END
echo scene >scene
{ { [ -n "$CONTROL" ] || set -- vsh -c 'migrate 2; exec "$@"' -; "$@" python3 frame.py; :; } 2>&1 <scene >>log; } | cat
cat log
EOF
