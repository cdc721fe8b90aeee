# NFS 3 with default options cannot be made exact. A job that uses it changes nothing there, fails, and names the option that would do.
folder /v3
place=$FOLDER
for way in "cd $place && vp run -c 'echo >made'" "vp run -c 'echo >$place/made; true'" "vp run bash -c 'need -t far touch $place/made; true'"; do
	said=$(FOLDER=/ outcome ann timeout 100 sh -c "$way 2>&1")
	[[ $said = [1-9]*lookupcache=none* ]] || fault "$way gave $said"
done
check 'what they made' '' "$(ls)"
