# Frames that each write a picture into one folder in /tmp, which whoever comes first makes, are all found by their script.
# The next run succeeds too.
machines 3
printf '#!/bin/sh\nmkdir -p /tmp/out; sleep 0.$(($1 %% 3 + 5)); echo $2 >/tmp/out/$1\n' >frame
chmod +x frame
for run in 1 2; do
	try shot 30 on 1 $(either "vp run" dash) -c "for n in 1 2 3 4 5 6; do ./frame \$n $run & done; wait; cat /tmp/out/*"
	expect 0 "$run $run $run $run $run $run"
done
