# A loop reads its shots from stdin and submits each. The loop gets every line, each job has a copy of the rest, and one that is given a list of its own,
# on another machine, has all of it and no variable of ours.
machines 2
seq 3 >shots
mkdir lists
echo 'a b' >'lists/my $frames'
cat >submit <<'END'
while read -r shot; do vp wait "$(vp run --detach -c 'cat >$0.got' "$shot")"; done <shots
mkdir work && cd work && vp wait "$(vp run --detach -c 'cat >../4.got; env | grep INPUT >>../4.got || :' <'../lists/my $frames')"
END
try submit 15 on 1 sh -e submit
output=$(grep -H '' ./*.got | paste -sd' ')+$(echo ./*.got) seen+=", and the jobs left '$output'"
expect 0 './1.got:2 ./1.got:3 ./2.got:3 ./4.got:a b+./1.got ./2.got ./3.got ./4.got'
