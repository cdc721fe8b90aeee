# A loop reads its shots from stdin and submits each. The jobs take nothing of that list, and one that is given a list of its own,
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
output="$(echo ./*.got) $(cat ./*.got)" seen+=", and the jobs left '$output'"
expect 0 './1.got ./2.got ./3.got ./4.got a b'
