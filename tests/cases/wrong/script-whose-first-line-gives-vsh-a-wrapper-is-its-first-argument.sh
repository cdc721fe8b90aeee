# With a first line such as `#!/usr/bin/vsh /studio/wrapper`, the wrapper's first argument is the script's path.
# Control: plain Linux.
cluster 1
echo 'echo wrapper "$@"' >wrapper
printf '#!%s %s\necho body\n' "$(command -v vsh)" "$PWD/wrapper" | install /dev/stdin shot
try shot 15 $(either 'vp run' '') ./shot 7
expect 0 'wrapper ./shot 7'
