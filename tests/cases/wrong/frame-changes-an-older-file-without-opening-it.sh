# A real program on another machine changes, enters or follows the artist's older things in /tmp, by names of its own choosing.
machines 2
use_farms_tmp
on 1 sh -ec 'mkdir /tmp/day; printf 12345 >/tmp/day/picture; ln -s day /tmp/latest'
cat >frame <<'END'
#!/usr/bin/python3
import contextlib, os
file = "/tmp/day/picture"
with contextlib.suppress(OSError): exec(os.environ["STEP"])
END
chmod +x frame
printf '#!/bin/bash\nfor i in 1 2 3 4; do ./frame & done; wait\n' >shot
chmod +x shot
for step in 'os.chmod(file, 0o600)' 'os.truncate(file, 2)' 'os.utime(file, (7, 7))' 'os.chown(file, -1, -1)' 'os.chdir("/tmp/day")' 'os.readlink("/tmp/latest")'; do
	try shot 30 on 1 env STEP="$step; os.write(1, b'done\n')" $(either "vp run" "") ./shot
	seen="$step: $seen"
	expect 0 'done done done done'
done
