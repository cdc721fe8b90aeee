# A shot fails. Its folder is removed, and restored under the same name with the scene mended, as by a fresh checkout.
# `vp resume` must run it there. Control: only the scene is put back.
machines 3
mkdir shot backup
echo 'cat scene' | tee shot/shot.sh >backup/shot.sh
echo mended >backup/scene
job=$(on 1 env -C shot vp run --detach --retry 1 shot.sh)
on 1 vp wait "$job" || true
trigger rm -r shot
cp -rT backup shot
try wait 20 on 1 vp wait "$(on 1 vp resume "$job")"
expect 0 ''
on 1 vp logs "$job" | grep -q mended || fail "the log lacks the mended scene"
