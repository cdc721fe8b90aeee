# Frames on two machines make sure that their folder in /tmp exists, in three usual ways, and write in it. The shot is called
# "picture_lock". Control: it is called "picture_final".
machines 3
cat >frame <<'END'
#!/bin/sh
python3 -c 'import os, sys; os.makedirs("/tmp/a_" + sys.argv[1], exist_ok=True)' $2 2>/dev/null && : >/tmp/a_$2/$1 || echo makedirs
{ [ -d /tmp/b_$2 ] || mkdir /tmp/b_$2; } && true >/tmp/b_$2/$1 || echo mkdir
install -d /tmp/c_$2 && true >/tmp/c_$2/$1 || echo install
: >made.$1
until [ -e made.b ]; do sleep 0.05; done
END
chmod +x frame
start shot on 1 vp run --place here -c '
	for f in a b; do (echo $VPID >pid.$f; until [ -e go.$f ]; do sleep 0.05; done; exec ./frame $f $1) & done; wait' shot "$(either picture_lock picture_final)"
node=2
for f in a b; do
	await test -s pid.$f
	on 1 vp migrate "$(cat pid.$f)" $((node++))
	touch go.$f
	await test -e made.$f
done
finish shot 30
expect 0 ""
