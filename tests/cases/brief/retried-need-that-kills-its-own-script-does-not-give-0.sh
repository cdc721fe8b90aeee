# A script exports its PID, so that any step can end the shot, and then executes its last step. That step finds the scene broken, and kills
# that PID. The kill succeeds, so the job must not go on to give 0. In the control the step's need has no --retry.
cluster 2
printf '#!/bin/dash\n[ -e scene ] || kill $SHOT || exit\nsleep 2\necho published\n' | install /dev/stdin render
printf '#!/bin/bash\nexport SHOT=$$\nexec need %s ./render\n' "$(either '--retry 1' '')" | install /dev/stdin shot
try shot 20 vp run ./shot
expect 143 ''
