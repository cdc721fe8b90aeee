# clash.sh TAG: two children, which may be on different machines, each add a line to one file in /tmp.
hello
for k in 1 2; do { be c$k; hello; roam; echo "$me" >>"/tmp/$1" || leave 9; sleep 1; leave 0; } & done
collect
count=0
while read -r text; do count=$((count + 1)); done 2>/dev/null <"/tmp/$1"
say counted $count
leave 0
