# An inner script never waits for its lost need, but finds no picture and fails. Its caller renders the frame again, and gives its own status.
# Control: no node fails.
vp cluster up --nodes 5 --tag 5=far --transient 5 >/dev/null
printf '#!/bin/sh\n: >begun\nuntil [ -e go ]; do sleep 0.1; done\n: >picture\n' | install /dev/stdin render
start job vp run --allow-loss --place here -c '(need -t far ./render & until [ -e look ]; do sleep 0.1; done; [ -e picture ]) || need ./render'
await test -e begun
trigger vp cluster kill 5
trigger await listed 'all(.state != "zombie" and .node != 5)'
touch go look
finish job 30
[[ $status == 0 && -e picture ]] || fail "$seen"
