# A `need --retry` that runs on another machine than its script takes a record lock on a file that the script opens with `9>lock`.
# Control: the need has no retry.
plan='--tag 2=gpu' machines 2
cat >render.py <<'END'
import fcntl
fcntl.lockf(9, fcntl.LOCK_EX)
print("rendered", file=open("picture", "w"))
END
echo "need -t gpu $(either '--retry 1' '') python3 render.py 9>lock && cat picture" >shot.sh
try shot 20 on 1 vp run --place here shot.sh
expect 0 rendered
