# Real programs contend for mutexes while they are moved.
hello
for k in 1 2; do { be "c$k"; become contend; } & done
collect
leave 0
