# Needs on three machines take turns by locking their stdout: the client's pipe, and then one of the job's. A lock ends by an unlock, by the close of
# a copy, or with its holder, and no record is torn. The control runs them on plain Linux.
install /dev/stdin frame <<'END'
#!/usr/bin/python3
import fcntl, os, sys, time
def meet(name):
    os.makedirs(f"{sys.argv[2]}/{name}/{sys.argv[1]}")
    while len(os.listdir(f"{sys.argv[2]}/{name}")) < 3:
        time.sleep(0.01)
for turn, give_up in enumerate([lambda: fcntl.lockf(1, fcntl.LOCK_UN), lambda: os.close(os.dup(1)), lambda: os._exit(0)]):
    meet(turn)
    fcntl.lockf(1, fcntl.LOCK_EX)
    for _ in range(10):
        os.write(1, f"{sys.argv[1]} {turn}\n".encode())
        time.sleep(0.01)
    give_up()
END
plan='--tag 1=m1 --tag 2=m2 --tag 3=m3 --tag 4=m4' machines 4
shot="for m in m2 m3 m4; do $(either 'need -t $m' '') ./frame \$m \$0 & done; wait"
run=$(either 'vp run --place here' sh)
try client 60 on 1 bash -c "$run -c '$shot' first | uniq | wc -l"
expect 0 9
try job 60 on 1 bash -c "$run -c '{ $shot; } | uniq' second | wc -l"
expect 0 9
