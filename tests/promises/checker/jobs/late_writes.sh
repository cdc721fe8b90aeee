# Real programs write to pipes whose last readers they have collected.
hello
for k in 1 2 3; do { be "c$k"; become outlive "$random" "$NODES"; } & done
collect
leave 0
