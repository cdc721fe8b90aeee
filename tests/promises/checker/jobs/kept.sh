# kept.sh FOLDER: makes two pictures there by kept frames, which first wait a minute for the mounts' caches. Run with --retry.
cd "$1" || exit
need --each 1-2 --name beauty --keep=30 --retry 20 --on fail -o 'picture{}' --log 'log{}' /bin/sh /mnt/jobs/engraver '{}' 3>&-
