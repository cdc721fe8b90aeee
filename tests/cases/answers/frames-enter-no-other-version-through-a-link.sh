# On one machine the link to the current version still leads to the old one. A frame enters it and runs the renderer there. Under vsh every frame
# gets the new version. Under a real shell it does, or the job fails. Control: the link is the same everywhere.
machines 4
mkdir tools
for n in 1 2 3 4; do
	on $n sh -ec 'mount -t tmpfs tmpfs tools; cd tools; ln -s new current
		for version in old new; do mkdir $version; printf "#!/bin/sh\nsleep 0.3; echo $version\n" >$version/render; chmod +x $version/render; done'
done
trigger on 4 ln -sfn old tools/current
try shot 20 on 1 vp run -c 'for frame in 1 2 3 4 5 6; do (cd tools/current && ./render) & done; wait'
expect 0 'new new new new new new'
whole="need -c $(on 1 vp nodes --json | jq '.[0].cores')"
try shot 20 on 1 vp run -c "for frame in 1 2 3 4 5 6; do $whole sh -c 'cd tools/current && ./render' & done; wait"
expect 0 'new new new new new new'
! grep -q old shot.out || fail "$seen"
