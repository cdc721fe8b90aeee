# A script renders to its machine's own disk, and then copies the picture. The operator drains that node with --wait while the renderer
# runs. The drain lets the job finish, and does not send the script away from the picture. Control: there is no drain.
machines_with_disks 4
printf '#!/bin/bash\necho picture >ssd/frame; touch begun; sleep 4\n' >render
chmod +x render
start shot on 4 vp run -c './render; cat ssd/frame'
await test -e begun
trigger start drain on 1 vp drain --wait 4
finish shot 20
expect 0 picture
