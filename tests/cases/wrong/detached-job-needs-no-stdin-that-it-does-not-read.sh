# A submitter has its list of shots on stdin, in a temporary file, and starts a job that reads nothing before it begins on that list.
# The job runs.
machines 2
cat >submit <<END
list=\$(mktemp)
seq 2 >"\$list"
exec <"\$list"
vp wait "\$(vp run --detach touch prepared $(either '' '</dev/null'))"
while read -r shot; do vp wait "\$(vp run --detach touch "\$shot.shot")"; done
echo prepared* *.shot
END
try submit 15 on 1 sh -e submit
expect 0 'prepared 1.shot 2.shot'
