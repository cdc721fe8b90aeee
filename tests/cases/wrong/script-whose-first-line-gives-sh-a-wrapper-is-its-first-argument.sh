# With a first line such as `#!/bin/sh /studio/wrapper`, the wrapper runs, and its first argument is the script's path.
# Control: plain Linux.
cluster 1
echo 'echo wrapper "$@"' >wrapper
printf '#!/bin/sh %s\necho body\n' "$PWD/wrapper" | install /dev/stdin shot
try shot 15 $(either 'vp run' '') ./shot 7
expect 0 'wrapper ./shot 7'
