# A real program's `need` runs its command, whatever its folder is called.
cluster 2
folder="shots ($(either deleted omitted))"
mkdir "$folder"
try shot 15 env -C "$folder" vp run bash -c 'need echo rendered; exit $?'
expect 0 rendered
