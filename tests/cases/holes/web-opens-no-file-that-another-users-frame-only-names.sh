# The Log button of `vp web` does not open the viewer's private file for another user's frame, whose log has become a link to it.
# In the control the log stays.
cluster 2
(umask 077 && echo private >diary)
attacker vp run -c 'need --log frame.log echo rendered'
job=$(vp jobs --json | jq '.[0].job')
frame=$(vp frames "$job" --json | jq '.[0].pid')
trigger ln -sf diary frame.log
start web vp web
await said web token
try page 10 python3 -c 'import sys, urllib.request; print(urllib.request.urlopen(sys.argv[1]).read().decode())' \
	"$(sed "s|/?|/log?job=$job\&pid=$frame\&|" web.out)"
said page "$(either 'cannot read' rendered)" || fail "$seen"
