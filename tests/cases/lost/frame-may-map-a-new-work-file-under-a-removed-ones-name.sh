# A frame maps a work file on the file server and removes it at once. A frame on another machine then makes one of the same name, fills it
# through a mapping, and removes it. They share no file, so the job succeeds. Control: the names differ.
plan='--cores 2 --tag 1=first --tag 2=second' machines 2
caching='' file_server 1 2
cat >fill.py <<'END'
import mmap, os, sys, time
with open(sys.argv[1], "w+b") as file:
    file.truncate(4096)
    with mmap.mmap(file.fileno(), 0) as pixels:
        time.sleep(0.1)
        pixels[0] = 1
        if len(sys.argv) > 2:
            os.remove(sys.argv[1])
            os.mkdir("removed")
            while not os.path.exists("end"):
                time.sleep(0.1)
END
try job 30 on 1 vp run -c 'need -t first python3 fill.py files/tile stay & until [ -e removed ]; do sleep 0.1; done
	need -t second sh -c "python3 fill.py $1 && rm $1 && echo ok"; mkdir end; wait' shot "files/$(either tile other)"
expect 0 ok
