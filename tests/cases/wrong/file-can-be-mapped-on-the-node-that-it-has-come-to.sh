# A program has inherited a file that was opened on another node. That node is drained, and the open file comes to the program's. The
# program then maps it for writing, and reads on from where it was. Control: there is no drain.
machines 3
echo abcdef >scene
cat >frame <<'END'
#!/usr/bin/python3
import mmap, os, time
copy = os.dup(3)
print(os.read(3, 2).decode(), flush=True)
while not os.path.exists("go"): time.sleep(0.02)
with mmap.mmap(3, 0) as scene: scene[2:4] = b"CD"
print(os.read(copy, 2).decode(), os.read(3, 2).decode())
END
chmod +x frame
start shot on 1 vp run --place here -c 'migrate 2; exec 3<>scene; migrate 3; exec ./frame'
await said shot ab
trigger on 1 vp drain 2
touch go
finish shot 30
expect 0 "ab CD ef"
