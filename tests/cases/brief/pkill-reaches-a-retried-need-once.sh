# A script asks its renderer for a checkpoint with one `pkill -USR1 -f`, and the handler runs once.
# In the control the need has no --retry.
cluster 3
cat >render <<'END'
#!/usr/bin/python3
import os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
open("begun", "w")
while not os.path.exists("sent"):
    time.sleep(0.1)
while signal.sigtimedwait([signal.SIGUSR1], 0.5):
    print("saved")
END
cat >shot <<'END'
./render &
until [ -e begun ]; do sleep 0.1; done
pkill -USR1 -f '[r]ender'
: >sent
wait
END
chmod +x render
try shot 20 vp run --need "render: $(either '--retry 1' '-c 1')" shot
expect 0 saved
