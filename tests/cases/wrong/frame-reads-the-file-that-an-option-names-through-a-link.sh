# Every machine has a /tmp/cache/who. Frames are given the artist's through a link, joined to an option. They read hers. Control: dash.
machines 3
for n in 1 2 3; do on $n sh -c 'mkdir /tmp/cache; hostname >/tmp/cache/who'; done
ln -s /tmp/cache cache
seq -f render%g 3 >all
try shot 20 on 1 $(either "vp run" dash) -c 'for n in 1 2 3; do bash -c "sleep 0.3; grep -fcache/who all" & done; wait'
expect_or_failure "render1 render1 render1"
