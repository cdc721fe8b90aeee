# A frame of root's job that runs as an ordinary user writes to a setuid file that it was given open. As on Linux, the file
# loses that bit. Control: the frame stays where the file is open.
machines 2
install -m 4755 /dev/null tool
try shot 20 on 1 vp run --place here -c 'exec 3<>tool; (migrate $1 && exec attacker /bin/echo planted >&3) & wait $!' vsh "$(either 2 1)"
[ "$status: $(cat tool)" = "0: planted" ] || fail "set-up: $seen"
[ ! -u tool ] || fail "an ordinary user wrote to root's file, and it is still $(stat -c %A tool)"
