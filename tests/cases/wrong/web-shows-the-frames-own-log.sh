# The Log button of `vp web` shows what the frame wrote, and not another file of the same name, such as one in the /tmp
# of the viewer's machine, which is not the farm's. The control's log is on /mnt.
machines 2
log=$(either /tmp /mnt)/frame.log
on 1 vp run -c "need --log $log echo tonight"
trigger on 2 sh -c "echo 'last week' >$log"
job=$(on 1 vp jobs --json | jq '.[0].job')
frame=$(on 1 vp frames "$job" --json | jq '.[0].pid')
start web on 2 vp web
await said web token
try page 10 on 2 python3 -c 'import sys, urllib.request; print(urllib.request.urlopen(sys.argv[1]).read().decode())' \
	"$(sed "s|/?|/log?job=$job\&pid=$frame\&|" web.out)"
! said page 'last week' || fail "the frame wrote 'tonight', and the page shows $output"
said page tonight || fail "$seen"
