# A renderer that holds a socket writes its picture to its machine's own disk only at its end, while a drain is waiting for it.
# Its script still gets the picture. Control: there is no drain.
machines_with_disks 4
printf '#!/bin/bash\nexec 3<>/dev/udp/127.0.0.1/9; touch begun; until [ -e go ]; do :; done; echo picture >ssd/frame\n' >render
chmod +x render
start shot on 4 vp run -c './render; cat ssd/frame'
await test -e begun
trigger start drain on 1 vp drain --wait 4
trigger await grep -q 'waiting for process' drain.err
touch go
finish shot 20
expect 0 picture
