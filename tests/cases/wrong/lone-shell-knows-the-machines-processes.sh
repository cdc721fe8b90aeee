# Outside any cluster, a script's `kill` and $PPID are about the machine's processes, so a lock file that holds a PID works.
in_shell 'lives parent' <<END
kill -0 $$ && echo lives
kill -0 4000000 2>/dev/null && echo invented
[ \$PPID = $$ ] && echo parent
END
