# Each machine numbers a mount's inodes itself, as with sshfs. A frame has been placed when somebody publishes its folder there, and makes a new one
# of its name. The frame writes in the published folder, and overwrites nothing in the new one. Control: plain Linux.
declared='' machines 2
options=own_numbers file_server 1 2
mkdir server/work
start shot on 1 env -C files/work PATH="$PATH:/mnt/lib/plain" $(either 'vp run' dash) -c \
	'migrate 2; echo ready; until [ -e /mnt/go ]; do sleep 0.1; done; echo mine >frame'
await eval 'said shot ready || ended shot'
on 1 mv files/work files/published
mkdir -p server/work
echo other >server/work/frame
touch go
finish shot 20
expect 0 ready
frames=$(cat server/{published,work}/frame 2>&1 | xargs -d'\n' || true)
[ "$frames" = "mine other" ] || fail "the two folders have: $frames"
