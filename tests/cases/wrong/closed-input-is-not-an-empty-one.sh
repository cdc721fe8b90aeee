# A program that reads a stdin which its caller has closed fails, and does not take it for an empty file.
# The control runs it on plain Linux.
cluster 2
try job 10 sh -c "$(either 'vp run' env) cat <&-"
expect 1 ""
