# Machine 3 has missed an upgrade of what is on each machine's disk. No frame uses its copies, or the job fails. Control: it has not missed it.
plan='--cores 1' machines 3
for n in 1 2 3; do
	version=new
	[ $n != 3 ] || version=$(either old new)
	on $n sh -ec "mount -t tmpfs tmpfs /opt; cd /opt; mkdir -p ocio python/cachetools assets/geo_cache
		echo $version | tee ocio/config >assets/geo_cache/hero.abc; echo 'print(\"$version\")' >python/cachetools/__init__.py"
done
for frame in 'cat /opt/assets/geo_cache/hero.abc' 'env PYTHONPATH=/opt/python python3 -Bc "import cachetools"'; do
	try job 40 on 1 vp run -c "for i in 1 2 3 4 5 6; do need sh -c 'sleep 0.2; $frame' & done; wait"
	cat job.err >&2
	[ "$status: $output" = '0: new new new new new new' ] || echo "$frame: $seen" >>wrong
done
[ ! -e wrong ] || fail "$(cat wrong)"
