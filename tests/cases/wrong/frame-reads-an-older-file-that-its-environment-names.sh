# A frame reads the artist's file in /tmp, whose name it has only from its environment.
machines 2
use_farms_tmp
on 1 sh -c 'echo scene >/tmp/scene'
printf '#!/usr/bin/python3\nimport os\nprint(open(os.environ["SCENE"]).read().strip())\n' >frame
chmod +x frame
try shot 30 on 1 env SCENE=/tmp/scene $(either "vp run" dash) -c './frame & wait $!'
expect 0 scene
