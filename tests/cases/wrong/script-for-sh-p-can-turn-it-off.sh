# A script that begins with `#!/bin/sh -p` can say `set +p`, as in dash and bash. Control: plain Linux.
cluster 1
printf '#!/bin/sh -p\nset +p\necho rendered\n' | install /dev/stdin shot
try shot 15 $(either 'vp run' '') ./shot
expect 0 rendered
