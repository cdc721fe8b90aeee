# More frames are queued with a log each than `user_files` lets be open, and somebody replaces the logs. No frame writes into a new file of its
# log's name: its line is in the old one, or the job fails and says why. Control: the usual limit.
cluster 2
vp cluster down --keep
trigger sed -i '1i user_files = 8' "$VP_CLUSTER"/private/node-?.toml
vp cluster up >/dev/null
vp count licence 1 >/dev/null
mkdir log
start shot vp run -c 'need -r licence=1 sh -c "until [ -e go ]; do sleep 0.1; done" &
	for f in $(seq 30); do need -r licence=1 /bin/echo frame >log/$f & done; wait'
await listed 'map(select(.state == "queued")) | length == 30'
mv log old
mkdir log
touch log/{1..30} go
finish shot 30
[ -z "$(cat log/*)" ] || fail "frames wrote into the new logs"
[[ $status = 0 && $(cat old/* | wc -l) = 30 ]] || { ! control && [[ $status =~ ^[1-9] ]] && grep -q 'cannot be opened again' shot.err; } || fail "$seen"
