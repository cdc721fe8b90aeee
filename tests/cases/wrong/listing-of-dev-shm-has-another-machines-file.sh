# A frame lists /dev/shm, and sees the file that its script has since made there on another machine. The control has a folder in /tmp.
machines 2
try shot 30 on 1 vp run --place here -c 'mkdir -p /$1; (migrate 2; : >ready; until [ -e go ]; do sleep 0.05; done; ls /$1) &
	until [ -e ready ]; do sleep 0.05; done; : >/$1/scene; : >go; wait' shot "$(either dev/shm tmp/work)"
expect 0 scene
