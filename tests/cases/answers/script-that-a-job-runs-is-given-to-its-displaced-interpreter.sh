# A frame's script for bash has a blank line before its `#!`. It is not read as sh, whether a shot runs it, `need` does, or it is on PATH.
# One that names itself as its interpreter is refused. Control: no blank line.
cluster 2
mkdir tools
{ trigger echo; printf '#!/usr/bin/env bash\necho "$1"{1..2}\n'; } >tools/frame
printf '\n#!/mnt/tools/loop\n' >tools/loop
chmod +x tools/*
PATH=$PATH:/mnt/tools
try shot 20 vp run -c 'frame a; need frame b'
expect 0 'a1 a2 b1 b2'
try shot 20 vp run frame c
expect 0 'c1 c2'
try shot 20 vp run loop
expect 126 ''
