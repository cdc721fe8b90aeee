# A bash frame starts its output again with `>/proc/$$/fd/1`, which on Linux empties a file. Control: it runs on the script's node.
machines 2
cat >shot <<'END'
{ (migrate "$1"; exec bash -c 'echo draft; echo final >/proc/$$/fd/1'); :; } >result
cat result
END
try shot 30 on 1 vp run --place here shot "$(either 2 1)"
expect 0 final
