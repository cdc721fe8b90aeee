# Of two bash scripts that are started with `&`, the one that says `trap '' INT` keeps its grace after Ctrl-C, and the
# other gets SIGTERM. Control: they are vsh's.
cluster 3
shell=$(command -v "$(either bash vsh)")
cat >saver <<END
#!$shell
trap '' INT
echo saver
sleep 3
echo saved
END
cat >other <<END
#!$shell
trap 'echo cleaned; exit' TERM
echo other
sleep 60
END
chmod +x saver other
start job vp run --grace 20 -c './saver & ./other & wait'
await said job saver
await said job other
sleep 0.5
signal INT job
finish job 15
said job saved && said job cleaned || fail "$seen"
