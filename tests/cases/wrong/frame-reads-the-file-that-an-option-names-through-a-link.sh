# Frames are given a file in /tmp through a link, joined to an option. They all read it. Control: dash.
machines 3
use_farms_tmp
on 1 sh -c 'mkdir /tmp/cache; hostname >/tmp/cache/who'
ln -s /tmp/cache cache
seq -f render%g 3 >all
try shot 20 on 1 $(either "vp run" dash) -c 'for n in 1 2 3; do bash -c "sleep 0.3; grep -fcache/who all" & done; wait'
expect 0 "render1 render1 render1"
