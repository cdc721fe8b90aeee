# A shot keeps a preview server in a need, and kills it as it ends. The server's node fails meanwhile, and every frame is made.
# The shot gives 0, and with --retry is published once. The control loses no node.
vp cluster up --nodes 5 --cores 4 --tag 5=far >/dev/null
export VP_NODE=1
cat >shot <<'END'
need -t far sh -c 'echo >>begun; exec sleep 600' &
trap "kill $! 2>/dev/null" EXIT
until [ -e go ]; do sleep 0.1; done
echo published
END
start plain vp run --allow-loss --place here shot
start retried vp run --allow-loss --place here --retry 1 shot
await eval '[ "$(wc -l <begun)" = 2 ]'
trigger vp cluster kill 5
sleep 2
touch go
finish retried 20
retried="$status: $output"
finish plain 20
[ "$status: $output, $retried" = '0: published, 0: published' ] || fail "without --retry '$status: $output', and with it '$retried'"
