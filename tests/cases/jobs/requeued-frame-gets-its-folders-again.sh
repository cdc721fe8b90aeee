# Each frame has a folder, which `need --each` makes. One is held with half its files, and the artist removes that folder, mends
# the cause and requeues the frame. It is rendered, and the job gives 0. In the control she removes only the files.
cluster 2
vp run --detach --name shot need --each 1-2 --name beauty --hold -o 'out/{}/picture' \
	sh -c 'echo half >out/{}/picture && { [ {} = 1 ] || [ -e mended ]; }' >/dev/null
counts() { vp status shot --json | jq -e ".[0] | $1" >/dev/null; }
await counts '.done == 1 and .held == 1'
rm -r "$(either out/2 out/2/picture)"
touch mended
vp requeue shot beauty.2
try job 20 vp wait shot
[ "$status" = 0 ] || fail "$seen, and its log says: $(vp logs shot 2>/dev/null | head -n 1)"
