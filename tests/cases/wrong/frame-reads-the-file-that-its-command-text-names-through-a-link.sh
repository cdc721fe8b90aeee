# Every machine has a /tmp/look. Frames are given the artist's, through a link, in the text of `sh -c`. They read hers. Control: dash.
machines 3
for n in 1 2 3; do on $n sh -c "echo look$n >/tmp/look"; done
ln -s /tmp/look look
try shot 20 on 1 $(either "vp run" dash) -c 'for n in 1 2 3; do bash -c "sleep 0.3; cat ./look" & done; wait'
expect 0 "look1 look1 look1"
