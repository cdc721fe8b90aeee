# A machine has NFS's default caches, and has looked at a scene and for a texture. Another then changes the one and makes the other.
# A kept frame that starts on the first machine sees both, and holds no room until it can. `vp status` says what it waits for.
# Time limit: 150 s
plan='--cores 1 --tag 2=far' machines 2
caching='' file_server 1 2
echo old >server/scene
look='stat -c %s scene; [ ! -e texture ] || echo found'
[ "$(on 2 env -C files sh -c "$look")" = 4 ] || fail "set-up: the first look"
start shot on 1 env -C files vp run --place here --name shot -c "echo newer >scene; : >texture; need --keep --retry 0 -t far sh -c '$look'"
await test -e server/texture
names_its_wait() { on 1 vp status shot | grep -q '^waiting for: .*caches'; }
within 20 names_its_wait || fail "its wait is not named: $(on 1 vp status shot)"
try other 20 on 1 vp run -c 'need -t far echo free'
expect 0 free
finish shot 90
expect 0 '6 found'
