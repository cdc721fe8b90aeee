# Last night's pictures are rendered again by a chunk, a little smaller. Two are whole when the licence server goes down, so the retry
# cannot start. The shot fails, but has a picture for each frame, old or new. In the control there is no retry.
cluster 2
mkdir out
for frame in 1 2 3; do echo 'whole, of last night' >out/$frame.exr; done
try shot 30 vp run need --each 1-3 --chunk 3 --retry "$(either 1 0)" --on fail -o 'out/{}.exr' sh -c '
	[ ! -e no-licence ] || exit 1
	for frame in 1 2; do echo whole >out/$frame.exr; done
	: >no-licence; exit 1'
expect 1 ''
[ "$(grep -ls whole out/*.exr | wc -l)" = 3 ] || fail "the folder now has $(find out -type f | sort | xargs)"
