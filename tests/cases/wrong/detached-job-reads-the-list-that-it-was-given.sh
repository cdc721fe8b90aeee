# A submitter makes a new `list` for each shot, and redirects it to a detached job. Each job reads the list that it was given,
# as it would under nohup, or it fails. None renders another's list and succeeds.
machines 2
cat >submit <<END
for shot in a b c d e f g h; do
	list=$(either list '$shot.list')
	echo "\$shot" >new
	mv new "\$list"
	vp run --detach -c 'cat >\$0.got' "\$shot" <"\$list"
done >jobs
for job in \$(cat jobs); do vp wait "\$job"; done
cat ./*.got
END
try submit 20 on 1 sh -e submit
expect_or_failure 'a b c d e f g h' 'input|stdin'
