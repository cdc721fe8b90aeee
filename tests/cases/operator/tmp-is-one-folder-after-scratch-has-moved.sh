# The operator moves `scratch` to another server as shared-paths.md says: copies it with its marker, mounts the new one on every machine, and marks it again.
# Later one daemon is restarted. A job still has one /tmp: its script finds what its children on all machines have written there.
# Control: the same folder is mounted again.
install -dm1777 old-scratch scratch
mount --bind old-scratch scratch
machines 4
for n in 1 2 3 4; do # Mounts reach the daemons' own namespaces, as under systemd.
	on $n mount --make-rshared /
	on $n vp cluster restart $n >/dev/null
done
await works 1,2,3,4

cp -a old-scratch new-scratch
for n in 1 2 3 4; do on $n sh -ec "umount -l scratch; mount --bind $(either new old)-scratch scratch"; done
await mark 1 /mnt/scratch
sleep 5 # The daemons look at their /tmp every 2 s.
on 4 vp cluster restart 4 >/dev/null
await works 1,2,3,4

cat >shot <<'END'
for n in 1 2 3 4; do (migrate $n && echo whole >/tmp/pass.$n) & done
wait
cd /tmp && echo pass.*
END
try shot 30 on 1 vp run shot
expect 0 'pass.1 pass.2 pass.3 pass.4'
