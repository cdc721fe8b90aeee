# What the operator has declared unchanging, or exact, costs the server no request: a name that was missing there stays so.
# A link that leads out of such a path is still refreshed. Control: nothing is declared so, and all is refreshed.
declared="--refreshable fuse $(trigger echo --unchanging /mnt/files/software --exact /mnt/other)" machines 2
caching='' file_server 1 2
mkdir -p other server/software/1.0 server/shots
start exact on 1 nfs-like -o server=/mnt/server other
await said exact mounted
ln -s ../shots server/software/shots
look='for name in files/software/1.0 other/software/1.0 files/software/shots; do /bin/test -e $name/new; echo $?; [ -e $name/new ]; echo $?; done'

try job 20 on 1 vp run -c "$look"
expect 0 '1 1 1 1 1 1'
touch server/software/1.0/new server/shots/new
try job 20 on 1 vp run -c "$look"
expect 0 "$(either '1 1 1 1 0 0' '0 0 0 0 0 0')"
