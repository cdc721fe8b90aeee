# Six Python frames, each with a listening socket, keep a temporary file in /dev/shm/r. All succeed. The control has the folder in /tmp.
machines 3
cat >f.py <<'END'
import os,sys,time,socket,tempfile
s=socket.socket(); s.bind(("",0)); s.listen()
time.sleep(1+int(sys.argv[1])/5)
os.makedirs(sys.argv[2],exist_ok=True)
with tempfile.NamedTemporaryFile(dir=sys.argv[2]): time.sleep(2)
print(socket.gethostname())
try: os.rmdir(sys.argv[2])
except OSError: pass
END
try shot 30 on 1 vp run -c 'for i in 1 2 3 4 5 6; do python3 f.py $i $1 & done; wait' shot "$(either /dev/shm /tmp)/r"
[[ $status = 0 && $(wc -l <shot.out) = 6 ]] || fail "$seen"
