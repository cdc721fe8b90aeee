# each.sh FOLDER CHUNK: makes the picture of each of six scenes there. A frame that fails is held. Run with --retry.
cd "$1" || exit
echo "= $VP_ATTEMPT home $(whereami)"
need --each 1-6 --chunk "$2" --name beauty --retry 20 --hold -i 'scene{}' -o 'picture{}' /bin/sh /mnt/jobs/painter '{first}' '{last}' 2>/dev/null 3>&-
