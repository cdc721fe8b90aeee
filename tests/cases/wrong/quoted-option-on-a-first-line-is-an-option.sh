# `env -S` takes the quotes off its words. So this script stops at its first error, as on Linux.
cluster 1
install /dev/stdin shot <<'END'
#!/usr/bin/env -S sh "-e"
false
echo published
END
try shot 10 $(either 'vp run' '') ./shot
expect 1 ''
