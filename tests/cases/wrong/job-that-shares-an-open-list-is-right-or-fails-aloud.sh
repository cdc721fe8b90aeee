# A job takes 20,000 tokens from an open file, and another process takes one just as the job takes its last. Whoever reads on gets all
# that neither took, or else the job fails and says why. That is a race, so it is tried ten times. Control: dash.
cluster 2
head -c 1000000 /dev/zero | tr '\0' '\n' >list
echo 'n=0; while [ $((n += 1)) -le 20000 ]; do read -r token || exit; done; while [ $((n += 1)) -le 90000 ]; do :; done' >shot
cat >both.py <<'END'
import os, subprocess, sys
tokens = os.open("list", os.O_RDONLY)
job = subprocess.Popen(sys.argv[1:], stdin=tokens)
while os.lseek(tokens, 0, os.SEEK_CUR) < 20000 and job.poll() is None: pass
os.read(tokens, 1)
status = job.wait()
print(20001 + len(os.read(tokens, 1000000)))
sys.exit(status)
END
for _ in {1..10}; do
	try both 20 python3 both.py $(either 'vp run' dash) shot
	expect_or_failure 1000000 'another process'
done
