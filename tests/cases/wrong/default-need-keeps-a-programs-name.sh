# xz does what its argv[0] says. A default need leaves that as it was, so `xzcat` does not compress.
cluster 1
echo dragon | xz >scene.xz
try shot 10 vp run --need "$(either xz other): -c 1" bash -c '(exec -a xzcat xz) <scene.xz >scene && wc -c <scene'
expect 0 7
