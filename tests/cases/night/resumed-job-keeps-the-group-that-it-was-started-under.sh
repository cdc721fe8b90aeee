# An artist starts a shot under `sg dragon`, so that her pictures belong to the show. She is still its member when she resumes the shot
# from a plain shell. The rest of the pictures belong to the show too. Control: she resumes it under `sg dragon`.
cp /etc/passwd /etc/group /run
echo 'artist:x:61101:61101::/:/bin/sh' >>/run/passwd
echo 'dragon:x:7000:artist' >>/run/group
for file in passwd group; do mount --bind /run/$file /etc/$file; done
cluster 2
install -d -o 61101 home
under() { env -C home setpriv --reuid 61101 --regid "$1" --groups 61101,7000 "${@:2}"; }
job=$(under 7000 vp run --detach --retry 0 -c 'echo picture >$VP_ATTEMPT.exr')
vp wait "$job"
vp wait "$(under "$(either 61101 7000)" vp resume "$job")"
try groups 5 stat -c %G home/1.exr home/2.exr
expect 0 'dragon dragon'
