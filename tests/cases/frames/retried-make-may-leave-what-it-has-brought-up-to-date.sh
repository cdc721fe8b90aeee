# A need runs make for two targets that are out of date. It fails after the first, and its retry makes the second. Both are new and whole,
# so the need gives 0. In the control no run fails.
cluster 2
touch -d yesterday a b
echo picture >scene
printf 'all: a b\na: scene\n\tcp scene a\nb: scene\n\t[ ! -e bad ] || { rm bad; exit 1; }; cp scene b\n' >Makefile
trigger touch bad
try shot 30 vp run need --retry 3 --on fail -i scene -o a -o b make -s
[ "$status: $(cat a b | xargs)" = '0: picture picture' ] || fail "the shot gave $status with '$(cat a b | xargs)': $(grep -m1 since shot.err)"
