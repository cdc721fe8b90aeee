# As retried-need-that-kills-its-own-script-does-not-give-0, but another script has called the shot. Nobody has signalled that one, so
# it goes on. In the control the need has no --retry.
cluster 2
printf '#!/bin/dash\n[ -e scene ] || kill $SHOT || exit\nsleep 2\necho published\n' | install /dev/stdin render
printf '#!/bin/bash\nexport SHOT=$$\nexec need %s ./render\n' "$(either '--retry 1' '')" | install /dev/stdin shot
try night 20 vp run bash -c './shot; echo "status $?"'
expect 0 'status 143'
