# A script's folder is renamed, and another takes its name. /proc/self/cwd still leads to the first.
mkdir shot
echo ours >shot/name
cat >script <<'END'
cd shot
mv ../shot ../done
mkdir ../shot
echo theirs >../shot/name
read -r name </proc/self/cwd/name
echo "$name"
END
trigger cluster 1
try job 20 $(either 'vp run' dash) script
expect 0 ours
