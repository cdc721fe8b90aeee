# A frame leaves two names of one file in /tmp. Its parent writes to one, and reads that by the other. Control: plain Linux.
printf '#!/bin/sh\necho draft >/tmp/take1; ln /tmp/take1 /tmp/latest\n' >frame
chmod +x frame
in_job "draft final" <<'END'
#!/bin/sh
./frame & wait
echo final >>/tmp/take1
cat /tmp/latest
END
