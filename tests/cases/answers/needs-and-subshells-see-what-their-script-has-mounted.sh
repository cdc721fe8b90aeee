# A script mounts its textures, and waits a while. Its subshells and needs find them. Once it has unmounted them, its frames spread again.
# Control: the textures are in a plain folder.
machines 4
mkdir textures
cat >shot <<END
$(either 'mount -n -t tmpfs tmpfs textures' :) && touch textures/wood || exit
sleep 2
for frame in 1 2 3; do ls textures & need ls textures & done
wait
$(either 'umount -n textures' :)
for frame in 1 2 3; do whereami >node.\$frame & done
wait
END
try shot 30 on 1 vp run shot
expect 0 'wood wood wood wood wood wood'
(($(sort -u node.* | wc -l) > 1)) || fail "the later frames did not spread: $(cat node.* | xargs); $seen"
