# After `exec 3<folder`, the shell itself can test, match, open and enter names through /dev/fd/3, though the folder is renamed.
mkdir -p shot/sub
echo pixels >shot/picture
in_shell "pixels folder /dev/fd/3/picture pixels note" <<'END'
exec 3<shot
mv shot published
read -r line </dev/fd/3/picture && echo "$line"
[ -d /dev/fd/3/sub ] && [ -r /dev/fd/3/picture ] && echo folder
echo /dev/fd/3/p*
echo note >/dev/fd/3/note
cd /dev/fd/3 && cat picture note
END
