# A script runs a program through a link, as `cc` is. The machine that submitted it is then drained. The script reads that link, as gcc does,
# and no machine is passed over, since all have the same. Control: nothing is drained.
machines 4
start shot on 1 vp run -c 'migrate 2; /usr/bin/cc --version >/dev/null; echo begun; until [ -e go ]; do sleep 0.1; done; readlink /usr/bin/cc; test -L /usr/bin/cc'
await said shot begun
trigger on 2 vp drain --timeout 20 1 >/dev/null
touch go
finish shot 30
expect 0 "begun $(readlink /usr/bin/cc)"
[ ! -s shot.err ] || fail "$seen"
