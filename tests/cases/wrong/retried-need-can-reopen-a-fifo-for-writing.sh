# Under `need --retry`, a frame takes a token from a named FIFO on descriptor 3, and gives it back through /dev/fd/3.
cluster 1
mkfifo tokens
cat >shot.sh <<END
{ echo token; sleep 10; } >tokens 2>/dev/null &
exec 3<tokens
need $(either '--retry 1' '') sh -c 'read -r token <&3; echo "\$token" >/dev/fd/3' && head -n 1 <&3
status=\$?
kill \$!
exit \$status
END
try shot 20 vp run shot.sh
expect 0 token
