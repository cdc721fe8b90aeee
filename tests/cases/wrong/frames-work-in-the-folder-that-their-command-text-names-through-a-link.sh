# Every machine has a /tmp/cache. Frames enter the artist's through a link, or make a file in it, in the text of `bash -c`. Control: dash.
machines 3
for n in 1 2 3; do on $n sh -c "mkdir /tmp/cache; echo look$n >/tmp/cache/look"; done
ln -s /tmp/cache cache
try shot 20 on 1 $(either "vp run" dash) -c '
	for n in 1 2 3; do bash -c "cd cache; cat look" & bash -c "echo done >>cache/log" & done; wait; cat cache/log'
expect 0 "look1 look1 look1 done done done"
