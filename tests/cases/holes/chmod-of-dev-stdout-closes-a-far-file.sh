# A frame makes its output private with `chmod 600 /dev/stdout` before it writes a key there. The mode changes.
# Control: the frame runs on the script's node.
machines 2
cat >shot <<'END'
{ (migrate "$1"; exec sh -ec 'chmod 600 /dev/stdout; echo secret'); } >key || exit
stat -c %a key
END
try shot 30 on 1 vp run --place here shot "$(either 2 1)"
expect 0 600
