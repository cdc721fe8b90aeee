# A job is started under another account, as with `sudo -u`, in an open folder below a private one. It sees the files there, or fails
# and names the folder. It never finds the folder empty. Control: dash.
mkdir -p home/shot
touch home/shot/{1,2}.exr
chmod 700 home
printf 'for frame in *.exr; do [ -f "$frame" ] && echo "$frame"; done\nexit 0\n' >list
trigger cluster 2
try list 20 sh -c "cd home/shot && exec attacker $(either 'vp run' dash) /mnt/list"
expect_or_failure '1.exr 2.exr' 'cannot use the working directory'
[ "$status" = 0 ] || grep -q /mnt/home/shot list.err || fail "$seen"
