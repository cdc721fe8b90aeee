# losses.sh SHELL: that shell starts four needs with no retry, and waits for them without looking at a status. Each attempt begins again.
export ROUND=${VP_ATTEMPT:-1}
echo "= $ROUND begins $$"
"$1" -c 'for k in 1 2 3 4; do need /bin/sh /mnt/jobs/fragile $k 3>&- & done; wait'
echo "= $ROUND ends"
