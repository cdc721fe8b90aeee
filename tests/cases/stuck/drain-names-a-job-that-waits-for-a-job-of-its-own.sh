# A script starts another job with `vp run`, and waits for it. That `vp` can neither move nor use another machine's node. So `vp drain`
# names it and gives 1, and does not wait in silence until its timeout of 10 minutes. Control: the program holds some other socket.
machines 4
printf '#!/bin/bash\nexec 3<>/dev/udp/127.0.0.1/9; echo begun; sleep 100\n' >render
chmod +x render
start shot on 4 vp run -c "$(either "vp run -c 'echo begun; sleep 100'" ./render)"
await said shot begun
try drain 20 on 1 vp drain 4
[[ $status = 1 ]] && grep -q 'keeps process' drain.err || fail "$seen"
