# A frame reads a texture from the file server. After the node has been idle, it still has the process that remembers that.
# Control: the second job follows at once.
machines 2
file_server 1 2
spawner() { on 1 vp run --place here bash -c 'cat files/texture; sleep 0.5' >/dev/null & await pgrep --oldest -x vpd-spawner; wait $!; }
echo >server/texture
first=$(spawner)
trigger sleep 5
[ "$(spawner)" = "$first" ] || fail "the spawner, which knows whose pages have been dropped, was started anew"
