# A script puts its own `sleep` first on PATH, as a wrapper or a test's stand-in. That is the one that runs. Control: plain Linux.
mkdir tools
printf '#!/bin/sh\necho "slept $1"\n' | install /dev/stdin tools/sleep
in_job '/mnt/tools/sleep slept 0' <<'END'
#!/bin/sh
PATH=/mnt/tools:$PATH
command -v sleep
sleep 0
END
