# A program that is none of the job's has a file open for writing on a machine, and has read it. Frames there see each change all the same:
# one made before their job, and one made by it.
for mount in $mounts; do
	folder "$mount"
	printf old >scene && chown ann: scene
	on 2 setpriv --reuid ann sh -c 'exec 3<>scene; cat scene >/dev/null; echo $$ >holder; exec sleep 300' &
	await test -s holder
	printf new 1<>scene
	check "a change before the job, on $mount" '0: new' "$(outcome ann timeout 100 vp run need -t second cat scene)"
	check "the job's own, on $mount" '0: newer NEWER' "$(outcome ann timeout 100 vp run -c 'for text in newer NEWER; do
		echo $text 1<>scene; need -t second cat scene; done')"
	on 2 kill "$(cat holder)"
done
