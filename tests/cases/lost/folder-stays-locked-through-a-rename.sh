# A folder is renamed while a frame has its flock. A frame on another machine is refused the lock under the new name until the first has ended.
# Control: one machine.
machines 2
file_server 1 2
mkdir server/old
start holder on 1 vp run --place here flock files/old sh -c 'mv files/old files/new; echo ready; until [ -e over ]; do sleep 0.05; done'
await said holder ready
try_lock() { try taker 20 on "$(either 2 1)" vp run --place here flock "$@" files/new echo locked; }
try_lock --nonblock
expect 1 ""
touch over
finish holder 20
try_lock --nonblock
expect 0 locked
