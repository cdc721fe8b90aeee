# comp.sh FOLDER: prints the number of rows of each picture there. Run with --after.
cd "$1" || exit
for frame in 1 2 3 4 5 6; do echo "= $frame has $(cat picture$frame 2>/dev/null | wc -l)"; done
