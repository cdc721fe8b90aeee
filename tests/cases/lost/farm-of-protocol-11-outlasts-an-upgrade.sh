# A farm is stopped under release 0.4.0, and started under this build. It has all that an earlier release's has. Its queued job
# runs the script and the input that it was given, its shot has each frame's latest state, and its tags stay. There is no trigger.
# Time limit: 120 s
upgrades_whole 0.4.0
try queued 40 vp wait queued
expect 0 ""
try log 5 cat queued.log
expect 0 sh020
try shot 20 vp status --json shot
[[ $status = 0 && $(jq -c '.[0] | [.frames, .done, .skipped]' shot.out) = '[4,3,1]' ]] || fail "$seen"
try tags 10 vp tag --json
[ "$(jq -c 'map([.tag, .nodes, .expected])' tags.out)" = '[["big",1,false],["cloud",0,true]]' ] || fail "$seen"
