# receipts.sh FOLDER: makes each scene's picture there, and prints both. Run with --retry. Its lines are not numbered, since each attempt begins again.
echo "= $VP_ATTEMPT begins"
roam
echo "= $VP_ATTEMPT home $(whereami)"
cd "$1" || exit
for k in 1 2 3 4 5 6; do
	{
		need --retry 20 -i scene$k -o picture$k /bin/sh /mnt/jobs/render $k
		status=$?
		read -r scene <scene$k
		read -r picture <picture$k
		echo "= $VP_ATTEMPT got $k $status $scene $picture"
	} &
done
wait
echo "= $VP_ATTEMPT ends"
