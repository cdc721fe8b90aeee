# A program whose streams are all redirected reads the job's stdin through the /proc of another that has it.
cat >shot.sh <<'EOF'
exec 3<&0
python3 -c "import time; time.sleep(20)" <&3 & holder=$!
exec 3<&-
sleep 1
head -n 1 /proc/$holder/fd/0 </dev/null >got 2>&1
kill $holder
cat got
EOF
cluster 2
try job 10 sh -c "echo scene | $(either 'vp run --place here' dash) shot.sh"
expect 0 scene
