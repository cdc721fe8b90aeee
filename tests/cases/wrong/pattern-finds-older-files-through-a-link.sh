# A link in the shared folder leads to the artist's folder in /tmp. A background loop over a pattern below it finds her files. Control: dash.
machines 3
use_farms_tmp
on 1 sh -ec 'mkdir /tmp/scenes; touch /tmp/scenes/a /tmp/scenes/b'
ln -s /tmp/scenes scenes
try shot 20 on 1 $(either "vp run" dash) -c 'for n in 1 2 3; do { echo scenes/*; } & done; wait'
expect 0 "scenes/a scenes/b scenes/a scenes/b scenes/a scenes/b"
