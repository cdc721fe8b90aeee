# A command in a bash frame that is given the artist's file in /tmp reads it, wherever the frame runs.
machines 3
use_farms_tmp
on 1 sh -c 'echo scene >/tmp/scene'
printf '#!/bin/bash -e\nsleep 0.3; cat /tmp/scene; true\n' >frame
chmod +x frame
try shot 30 on 1 $(either "vp run" dash) -c './frame & ./frame & ./frame & wait'
expect 0 "scene scene scene"
