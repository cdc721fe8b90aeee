# A subshell that reaches `ulimit -S -t` gets SIGXCPU, and its parent's `times` counts what it used.
cat >script <<'END'
(trap 'echo warned; exit' XCPU; ulimit -S -t 1; while :; do :; done)
times >used
{ read -r own; read -r children; } <used
case $children in '0m0.000000s 0m0.000000s') ;; *) echo counted ;; esac
END
trigger cluster 2
try job 90 $(either 'vp run' dash) script
expect 0 "warned counted"
