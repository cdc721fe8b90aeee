# Frames under `need` that make their folder in /tmp if it is missing, and copy a picture there, succeed a second time.
machines 3
cat >frame <<'END'
#!/usr/bin/python3
import os, shutil, sys, time
if not os.path.isdir("/tmp/out"): os.makedirs("/tmp/out", exist_ok=True)
shutil.copy("picture", "/tmp/out/" + sys.argv[1])
time.sleep(0.5)
END
chmod +x frame
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
for run in 1 2; do
	echo $run >picture
	try shot 30 on 1 $(either "vp run" dash) -c "for n in 1 2 3; do $(either "need -c $cores" "") ./frame \$n & done; wait; cat /tmp/out/*"
	expect 0 "$run $run $run"
done
