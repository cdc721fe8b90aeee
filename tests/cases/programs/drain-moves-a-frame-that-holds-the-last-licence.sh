# A large frame holds the only seat of a server that is listed in `reconnects`. Two drains move it. Each time the seat is back
# before it asks again, and the frame that is queued for that licence does not start. Control: there is no drain.
licence_farm 1
on 1 vp count seats 1 >/dev/null
start shot on 1 vp run --place here -c "need -r seats=1 -m 1G python3 render.py 5053 300 & until [ -e queue ]; do sleep 0.1; done; need -r seats=1 echo next; wait \$!"
await said shot licensed
touch queue
has_had() { [ "$(grep -c licensed shot.out)" = "$1" ]; }
for round in $(either '2 3' ''); do
	node=$(sed -n '$s/.*render//p' shot.out)
	try drain 30 on 1 vp drain "$node"
	[ "$status" = 0 ] || fail "$seen"
	within 10 has_had "$round" || fail "it has no licence again: $(paste -sd' ' licences.out)"
	on 1 vp undrain "$node" >/dev/null
done
! said shot next || fail "the next frame has started"
touch go
finish shot 20
[[ $status = 0 && $output = *next ]] || fail "$seen"
! said licences denied || fail "the server said: $(paste -sd' ' licences.out)"
trigger grep -q 'must connect to its licence server again' shot.err || fail "$seen"
