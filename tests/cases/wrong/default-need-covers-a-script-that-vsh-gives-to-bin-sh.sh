# A default need covers a script that is run as `/bin/sh SCRIPT`, from a shot in vsh as from one in bash.
# So with one licence, its frames take turns.
cluster 2
vp count nuke 1
echo 'mkdir licence || exit; sleep 1; rmdir licence; echo rendered' >frame.sh
try shot 15 vp run --need 'frame.sh: -r nuke=1' $(either '' bash) -c '/bin/sh frame.sh & /bin/sh frame.sh & wait'
expect 0 'rendered rendered'
