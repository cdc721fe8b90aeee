# A script opens a file with `exec 3>`, and runs a `need -o` that leaves it alone. A later command, which is under no need, fills
# that file with copy_file_range. Control: the need has no `-o`.
cluster 1
cat >shot.sh <<END
exec 3>movie
need $(either '-o picture' '') sh -c 'echo rendered >picture'
python3 -c 'import os; os.copy_file_range(os.open("picture", os.O_RDONLY), 3, 99)' && cat movie
END
try shot 15 vp run --retry 1 shot.sh
expect 0 rendered
