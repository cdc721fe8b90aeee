# A script starts a server, and waits until that has made its ready file in /tmp. Control: plain Linux.
printf '#!/bin/sh\n: >/tmp/server.ready; exec sleep 1000\n' >server
chmod +x server
in_job ready 15 <<'END'
#!/bin/sh
./server &
until [ -e /tmp/server.ready ]; do sleep 0.1; done
kill $!
echo ready
END
