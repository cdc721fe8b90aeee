# A frame that needs the second machine reads the file that its script has since made in /dev/shm on the first. The control has it in /tmp.
plan='--tag 2=second' machines 2
try shot 30 on 1 vp run --place here -c 'need -t second sh -c ": >ready; until [ -e go ]; do sleep 0.05; done; cat $1" &
	until [ -e ready ]; do sleep 0.05; done; echo scene >$1; : >go; wait' shot "$(either /dev/shm /tmp)/scene"
expect 0 scene
