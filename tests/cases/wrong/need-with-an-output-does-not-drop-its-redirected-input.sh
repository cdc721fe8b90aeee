# `need -o picture render <scene`, or with the scene piped in, makes the picture of that scene or gives 2. Control: without -o.
cluster 2
echo scene >scene
frame="need -i scene $(either '-o picture' '') sh -c 'cat >picture'"
for script in "$frame <scene" "cat scene | $frame"; do
	rm -f picture
	try job 20 vp run -c "$script"
	[[ $status = 2 || $status = 0 && -s picture ]] || fail "$script: the picture is empty; $seen"
done
