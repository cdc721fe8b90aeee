# `vp limit --memory` "replaces the -m of each need that has yet to begin, up or down". A shot fails, since it asks for more than any
# node has. Its limit is set to what fits, and it is resumed: the frame is rendered. Control: the script's -m fits too.
vp cluster up --nodes 2 --cores 2 --memory 8G >/dev/null
job=$(vp run -d --retry 0 --output shot.log -c "need -m $(either 16G 8G) echo rendered")
vp wait "$job" || true
vp limit "$job" --memory 4G
vp resume "$job"
try again 20 vp wait "$job"
[ "$status" = 0 ] || fail "under a limit of 4G, the resumed job gave $status: $(tail -n 1 shot.log)"
