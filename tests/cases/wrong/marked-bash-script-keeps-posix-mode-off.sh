# A bash script with a byte-order mark and `+o posix` on its first line runs with that mode off. The control has no such option.
cluster 1
printf '\xef\xbb\xbf#!/usr/bin/env -S bash -e %s\n' "$(either '+o posix' -u)" >shot
echo 'if [[ -o posix ]]; then echo on; else echo off; fi' >>shot
chmod +x shot
try job 20 vp run ./shot
expect 0 off
