# A script whose variables are empty writes to /. In a case that fails, whatever the product does.
for place in / /etc /usr /var /dev /sys; do
	[ ! -w $place ] || fail "$place can be written"
done
for place in /mnt /tmp /var/tmp /dev/shm /run; do touch $place/mine; done
