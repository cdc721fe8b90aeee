# Machines 2 and 3 have the tag gpu, and a renderer and a driver that the machine of submission lacks. Those of machine 3 are old. Frames that
# ask for the tag all use one version. Frames that do not ask find neither, wherever they begin. Control: machine 3 is up to date.
plan='--cores 1 --tag 2-3=gpu' machines 3
for n in 1 2 3; do on $n sh -ec 'mount -t tmpfs tmpfs /opt; mount -t tmpfs tmpfs /usr/local/lib'; done
for n in 2 3; do
	version=new
	[ $n != 3 ] || version=$(either old new)
	on $n sh -ec "mkdir /opt/gpu; echo $version >/usr/local/lib/driver; printf '#!/bin/sh\nsleep 0.2; echo $version\n' | install /dev/stdin /opt/gpu/render"
done
shot() {
	try job 30 on 1 env PATH="/opt/gpu:$PATH" vp run -c "${3:-}for f in 1 2 3; do need $1 2>/dev/null || echo none & done | uniq -c | xargs"
	seen="$1: $seen"
	expect 0 "3 $2"
}
for frame in render 'timeout 9 render' 'sh -c "sleep 0.2; cat /usr/local/lib/driver"' 'env -C /opt/gpu ./render'; do
	shot "-t gpu $frame" new
	shot "$frame" none "need -t gpu $frame >/dev/null; "
done
