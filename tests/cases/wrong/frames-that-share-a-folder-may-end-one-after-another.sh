# Frames write pictures into one folder in /tmp. One ends while its neighbour still renders, and those at home end last. The script
# finds all the pictures.
machines 2
cat >frame <<'END'
#!/bin/sh
mkdir -p /tmp/out
: >began-$1
until [ -e began-1 -a -e began-2 -a -e began-3 -a -e began-4 -a -e began-5 -a -e began-6 ]; do sleep 0.05; done
if [ "$(hostname)" = render1 ]; then sleep 3; else sleep 0.$(($1 + 2)); fi
echo $1 >/tmp/out/$1
END
chmod +x frame
try shot 30 on 1 $(either "vp run" dash) -c 'for n in 1 2 3 4 5 6; do ./frame $n & done; wait; cat /tmp/out/*'
expect 0 "1 2 3 4 5 6"
