# Three machines are cut off in turn, first that of a shot's script, on mounts that cache as NFS does. Its next attempt begins beside the
# frames that run on. Every picture is all of one run, also when the machines are back. Control: nothing is cut.
# Time limit: 240 s
. lib/studio.sh
frames=8
plan='--cores 1' studio 6 3000
install -dm777 server/shot
cat >server/shot/shot <<'END'
need --each 1-8 -o 'out/{}' --log 'logs/{}' ../render 'out/{}'
need -i out -o comp sh -c 'cat out/* >comp'
END
job_of[shot]=$(on 4 env -C files/shot victim vp run --detach --place here --retry 9 --overlap --output log ./shot)
artist_of[shot]=victim
rows() { on 1 vp ps --json | jq -e "$1"; }
has_rows() { rows "$1" >/dev/null; }
renderers='map(select(.command | startswith("../render")))'
await has_rows "$renderers | length == 6"

trigger cut_off 4 6
control || within 30 has_rows "$renderers | map(.job) | unique | length == 2" || fail "no attempt has begun beside the first: $(on 1 vp ps)"
trigger cut_off "$(rows "$renderers | map(select(.node > 4)) | .[0].node // 5")" 6
within 40 all_up 6 || fail "a machine is not back"
trigger cut_off "$(rows 'map(select(.pid == .job)) | .[0].node // 6' | sed 's/^1$/6/')" 6
gives_0 shot
is_whole shot 'at once'
all_are_back 6
is_whole shot later
