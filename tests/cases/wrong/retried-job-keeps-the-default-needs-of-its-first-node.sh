# Node 5's configuration says that `render` needs a licence, which applies "to jobs started through that node". A detached job that
# was started there is run again after a node failure. Its `render` still waits for the licence.
machines 5
sed -i '1i needs = ["render: -r nuke=1"]' /run/farm/198.18.0.5/private/node-5.toml
on 5 vp cluster restart 5
on 1 vp count nuke 1 >/dev/null
printf '#!/bin/sh\necho "rendering $VP_ATTEMPT"; exec sleep 1000\n' >render; chmod +x render
on 5 vp run --detach --retry 1 --place here --output log -c "[ \$VP_ATTEMPT = 2 ] || $(either 'sleep 1000' :); ./render"
if control; then await grep -qs rendering log; else on 5 vp cluster restart 5; await grep -qs "rendering 2" log; fi
held=$(on 1 vp count nuke --json | jq '.[0].held')
[ "$held" = 1 ] || fail "$(cat log), and $held licences are held"
