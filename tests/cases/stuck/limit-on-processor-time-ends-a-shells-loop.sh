# `ulimit -t` ends a subshell that loops for ever.
in_shell ended <<'END'
(ulimit -t 1; while :; do :; done) 2>/dev/null
echo ended
END
