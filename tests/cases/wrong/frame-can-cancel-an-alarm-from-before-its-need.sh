# The alarm that a program inherits through a need is its own: it can see it, and cancel it. Control: there is no need.
cluster 3
printf '#!/usr/bin/perl\nprint alarm(0) > 0 ? "had" : "none"; sleep 6\n' >render
chmod +x render
if control; then need=(); else need=(--need 'render: -c 1'); fi
try shot 30 vp run "${need[@]}" perl -e 'alarm 5; exec "./render"'
expect 0 had
