# Every machine has a /tmp/look. Frames are given twenty layers, of which the last is a link to the artist's. They read hers. Control: dash.
machines 3
for n in 1 2 3; do on $n sh -c "echo look$n >/tmp/look"; done
mkdir layers
touch layers/{10..28}
ln -s /tmp/look layers/29
try shot 20 on 1 $(either "vp run" dash) -c 'for n in 1 2 3; do cat layers/* & done; wait'
expect 0 "look1 look1 look1"
