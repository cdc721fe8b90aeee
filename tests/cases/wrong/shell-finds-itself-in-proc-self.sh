# A shell that reads /proc/self/stat reads about itself. Control: dash.
cat >script <<'END'
read -r pid rest </proc/self/stat
[ "$pid" = $$ ] && echo itself
END
trigger cluster 2
try job 20 $(either 'vp run' dash) script
expect 0 itself
