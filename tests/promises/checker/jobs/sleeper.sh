# Exits with 0 at USR2.
trap 'leave 0' USR2
hello
while :; do sleep 0.5; done
