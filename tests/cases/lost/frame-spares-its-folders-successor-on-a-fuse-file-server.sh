# A frame has been placed, and has not used its folder yet, when somebody publishes that folder and makes a new one of its name. The file
# server is mounted by FUSE. The frame overwrites nothing in the new folder. Control: the folder stays.
machines 2
file_server 1 2
mkdir server/work
start shot on 1 sh -c 'cd files/work; exec vp run -c "migrate 2; echo ready; until [ -e /mnt/go ]; do sleep 0.1; done; echo mine >frame"'
await said shot ready
trigger mv server/work server/published
mkdir -p server/work
echo other >server/work/frame
touch go
finish shot 20
[ "$(cat server/work/frame)" = "$(either other mine)" ] || fail "the new folder's frame is now '$(cat server/work/frame)'; $seen"
[ "$status" != 0 ] || grep -q mine server/*/frame || fail "$seen"
