python3 -c '
import concurrent.futures, subprocess
def run(i):
    done = subprocess.run(["sh", "-c", f"sleep 0.3; cat; exit {i}"], input=b"x" * 100000 * i, stdout=subprocess.PIPE)
    return done.returncode, len(done.stdout)
print(list(concurrent.futures.ThreadPoolExecutor(4).map(run, range(4))))'
