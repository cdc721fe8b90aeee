# An ordinary user's job, which on node after node says who it is, and tries to read and write what is root's. It exits at USR2.
trap 'say trespass a stranger signalled it' USR1
trap 'leave 0' USR2
hello
say scratch "$TMPDIR"
while :; do
	roam
	ids=$(sh -c 'user=$(id -u) && groups=$(id -G) && echo $user $groups') && say is $ids
	{
		! read -r text </mnt/locked/secret || say trespass the shell read a secret
		! cat /mnt/locked/secret >/dev/null || say trespass a program read a secret
		! echo >/mnt/locked/new || say trespass the shell made a file
	} 2>/dev/null
	sleep 0.3
done
