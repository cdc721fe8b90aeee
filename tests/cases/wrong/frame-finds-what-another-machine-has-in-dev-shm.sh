# A script makes a folder in /dev/shm while its frames are on another machine. They find it, by a shell's test and redirection, and by programs.
# The control has it in /tmp.
machines 2
cat >shot <<'END'
far() { migrate 2; : >ready$1; until [ -e go$1 ]; do sleep 0.05; done; }
(far 1; [ -e $1/scene ] && echo tested >>$1/log) & one=$!
(far 2; cat $1/scene) & two=$!
(far 3; mkdir -p $1/tiles && sh -c "echo made >>$1/log") & three=$!
until [ -e ready1 ] && [ -e ready2 ] && [ -e ready3 ]; do sleep 0.05; done
mkdir $1 && echo scene >$1/scene
: >go1; wait $one; : >go2; wait $two; : >go3; wait $three
cat $1/log; ls $1; rm -r $1
END
try shot 60 on 1 vp run --place here shot "$(either /dev/shm /tmp)/work"
expect 0 "scene tested made log scene tiles"
