# Launchers each lock a file of their own, and execute a renderer that has a default need. With one licence, they take turns,
# or else the job fails, says why, and runs none without it.
cluster 1
vp count nuke 1
install /dev/stdin launch <<END
#!/usr/bin/python3
import fcntl, os, sys
lock = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
$(either 'fcntl.lockf(lock, fcntl.LOCK_EX)' '')
os.set_inheritable(lock, True)
os.execv("./render", ["./render"])
END
printf '#!/bin/sh\nmkdir licence || exit; sleep 3; rmdir licence; echo rendered\n' | install /dev/stdin render
try shot 18 vp run --need 'render: -r nuke=1' -c './launch a & ./launch b & wait'
expect_or_failure 'rendered rendered' 'cannot wait for its licence'
! grep -q mkdir shot.err || fail "two ran at once: $seen"
