# A filter checks whether it has been given input, with `read -t 0` or a select that does not wait, before it reads. Under -o it must
# get the scene or fail, and not leave an empty picture with status 0. Control: the redirection is inside the need.
cluster 2
echo scene >scene
printf '#!/bin/bash\nif read -t 0; then cat; fi >picture\n' | install /dev/stdin filter
printf '#!/bin/bash\nneed -i scene -o picture %s\n' "$(either './filter <scene' 'sh -c "./filter <scene"')" | install /dev/stdin shot
try shot 20 sh -c 'vp run --retry 1 ./shot && cat picture'
expect_or_failure scene 'read its stdin, which it does not get'
