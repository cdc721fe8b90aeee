# A script that begins with `#!/bin/sh -p`, which dash and bash accept, runs. Control: plain Linux.
cluster 1
printf '#!/bin/sh -p\necho rendered\n' | install /dev/stdin shot
try shot 15 $(either 'vp run' '') ./shot
expect 0 rendered
