# "The highest priority gets room and licences first. Lower work gets what it cannot use." A rush job's comp wants the one large node, which
# its own long frame holds. Another user's short comp meanwhile gets the idle licence on an idle node. Control: the job is not rushed.
vp cluster up --nodes 3 --cores 1 --tag 3=large >/dev/null
vp count nuke 1
start rush vp run --priority "$(either 50 0)" -c 'need -t large sleep 100 & sleep 1; need -t large -r nuke=1 true; wait'
await listed 'any(.state == "queued" and (.why | test("nuke")))'
try comp 20 victim vp run -c 'need -r nuke=1 echo rendered'
expect 0 rendered
