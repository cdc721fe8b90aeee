# A cleaner empties the scratch folder of `tmp`, and on a later night removes what has not been used since. A node that is then restarted takes work.
# Control: the cleaner runs only once.
plan='--cores 2 --tag 2=far' machines 2
rm -r scratch/tmp
await test -d scratch/tmp
sleep 5
trigger find scratch -maxdepth 1 ! -type d -delete
sleep 3
try restart 30 on 2 vp cluster restart 2
await all_up 2
sleep 5
try job 15 on 1 vp run need -t far hostname
expect 0 render2
