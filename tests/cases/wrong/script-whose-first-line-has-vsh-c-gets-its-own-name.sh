# A script that begins `#!/usr/bin/env -S vsh -c '...'` has its own path for $0, and then its arguments, in a job as elsewhere.
# Control: plain Linux.
cluster 1
install /dev/stdin shot <<'END'
#!/usr/bin/env -S vsh -c 'echo "$0" frame "$1"'
END
try shot 15 $(either 'vp run' '') ./shot 7
expect 0 './shot frame 7'
