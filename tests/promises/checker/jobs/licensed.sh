# licensed.sh HOST PORT...: a frame for each port, which stays connected to it for as long as $WORK has "stay".
host=$1
shift
hello
frame() { exec bash /mnt/jobs/licensee "$host" "$1"; }
for port; do need frame "$port" & done
collect
leave 0
