# What a frame of root's job leaves in /tmp as an ordinary user comes home as that user's, and what root gave away stays given.
machines 2
printf '#!/bin/sh\nmkdir /tmp/out; echo pixels >/tmp/out/1\n' >frame
printf '#!/bin/sh\nattacker ./frame; echo log >/tmp/log; chown 7:7 /tmp/log; echo end >/tmp/end\n' >wrapper
chmod +x frame wrapper
try shot 30 on 1 $(either "vp run" dash) -c './wrapper & wait; stat -c %u /tmp/out /tmp/out/1 /tmp/log /tmp/end'
expect 0 "$(attacker id -u) $(attacker id -u) 7 0"
