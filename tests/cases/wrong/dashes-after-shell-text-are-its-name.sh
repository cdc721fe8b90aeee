# The words after `-c TEXT` are $0, $1 and so on. Scripts often give `--` for $0, as in `sh -c '...' -- "$@"`.
# No frame is dropped for that.
cluster 1
try shot 10 $(either 'vp run' dash) -c 'for frame; do echo "$frame"; done' -- 1 2 3
expect_or_failure '1 2 3'
