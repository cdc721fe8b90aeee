# Cron, ssh and CI give `vp run` an empty pipe as stdin. A renderer that asks for a key as it ends finds the end of the file, as it would
# without the farm, and its frame succeeds. Control: stdin is /dev/null.
cluster 2
printf '#!/bin/bash\necho picture >"$1"\nread -r -p "Press Enter" || true\n' | install /dev/stdin render
try shot 20 bash -c "true | vp run -c 'need -o picture ./render picture && cat picture' $(either '' '</dev/null')"
expect 0 picture
