# sick.sh NODE...: frames fail at once on those nodes.
bad=" $* "
frame() { case $bad in *" $(whereami) "*) exit 1 ;; esac; sleep 0.3; }
hello
k=0
while [ $((k += 1)) -le 40 ]; do need frame & done
collect
leave 0
