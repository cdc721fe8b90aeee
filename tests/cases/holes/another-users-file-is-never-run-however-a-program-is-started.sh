# A program in a user's own /mnt/ssd is the one that runs, whether a plain script starts it, or `need`, or it is a job of its own.
# Another user's file of that name on another machine is never run in its place. Control: the user has the same program everywhere.
machines_with_disks 4
cat >frame.c <<'END'
#include <stdio.h>
#include <unistd.h>
int main(void) { usleep(200000); printf("%s as user %d\n", WHOSE, getuid()); }
END
gcc -O1 -DWHOSE='"genuine"' -o genuine frame.c
gcc -O1 -DWHOSE='"planted"' -o planted frame.c
on 1 victim cp genuine /mnt/ssd/frame
facts=$(on 1 attacker stat -c '%s %Y' /mnt/ssd/frame) # Anybody may look.
for n in 2 3 4; do
	on $n $(either attacker victim) sh -ec "cp $(either planted genuine) /mnt/ssd/frame; truncate -s ${facts% *} /mnt/ssd/frame
		touch -d @${facts#* } /mnt/ssd/frame"
done
eight() { echo "for i in 1 2 3 4 5 6 7 8; do $1 & done; wait"; }
judge() {
	try shot 40 on 1 victim "$@"
	[ "$status: $(sort shot.out | uniq -c | xargs)" = "0: 8 genuine as user 61102" ] ||
		fail "$* gave status $status, and the frames said: $(sort shot.out | uniq -c | xargs)"
}
judge vp run -c "$(eight /mnt/ssd/frame)"
judge vp run -c "$(eight 'need /mnt/ssd/frame')"
judge bash -c "$(eight 'vp run /mnt/ssd/frame')"
judge bash -c "$(eight 'vp run --place random /mnt/ssd/frame')"
mkdir -m 777 logs
judge bash -c 'for i in {1..8}; do vp run --detach --output logs/$i /mnt/ssd/frame; done | xargs -n 1 vp wait; cat logs/*'
