# A command substitution in PS4 is run, as in bash.
in_shell 'here true' bash <<'END'
PS4='$(echo here) '
exec 2>&1
set -x
true
END
