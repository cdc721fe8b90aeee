# Scripts for several interpreters are submitted, and then overwritten. Each attempt runs the text that was submitted, under the script's own
# name, and reads the same input from a pipe. So does a script that is still being read after a move. `vp resume` reads the script anew, and
# keeps the input. Control: nothing is overwritten.
machines 5
install /dev/stdin bash.sh <<'END'
#!/bin/bash -u
echo $$ >>pids; until [ -e go ]; do sleep 0.1; done
echo "old $0 ${BASH_SOURCE[0]} $- $1 $(</proc/$$/comm) $(cat)"
END
install /dev/stdin python.py <<'END'
#!/usr/bin/env python3
import os, sys, time
print(os.getpid(), file=open("pids", "a"), flush=True)
while not os.path.exists("go"): time.sleep(0.1)
print("old", sys.argv[0], os.path.basename(__file__), sys.argv[1], sys.stdin.read().strip())
END
install /dev/stdin wrapped.pl <<'END'
#!/usr/bin/env -S timeout 100 perl
open my $pids, ">>", "pids"; print $pids "$$\n"; close $pids;
select undef, undef, undef, 0.1 until -e "go";
print "old $0 $ARGV[0] ", <STDIN>;
END
install /dev/stdin long.sh <<END
#!/bin/bash
echo \$\$ >>pids; until [ -e go ]; do sleep 0.1; done
$(seq -f '# %g' 5000)
echo "old \$(cksum)"
END
scripts=(bash.sh python.py wrapped.pl long.sh)
declare -A job
for script in "${scripts[@]}"; do
	if [ "$script" = long.sh ]; then seq 100000; else echo list; fi >input
	job[$script]=$(on 1 sh -c "cat input | vp run --detach --retry 5 --input - --output $script.log $script word")
	trigger eval "printf '#!/bin/sh\necho new \$(tail -n 1)\n' >$script"
done
await eval '[ "$(wc -l <pids)" = 4 ]'
node_of() { on 1 vp ps --json --pid "${job[$1]}" | jq '.[0].node'; }
lost=$(node_of python.py)
[ "$lost" != 1 ] || { await on 1 vp migrate "${job[python.py]}" 2 && lost=2; }
await on 1 vp migrate "${job[bash.sh]}" 1
for script in wrapped.pl long.sh; do await on 1 vp migrate "${job[$script]}" "$lost"; done
on "$lost" vp cluster kill "$lost"
await eval '[ "$(wc -l <pids)" = 7 ]'
touch go
for script in "${scripts[@]}"; do
	try wait 30 on 1 vp wait "${job[$script]}"
	expect 0 ''
done
try logs 10 cat "${scripts[@]/%/.log}"
expect 0 "old ./bash.sh ./bash.sh huB word bash.sh list old ./python.py python.py word list old ./wrapped.pl word list old $(seq 100000 | cksum)"

for script in python.py long.sh; do
	control || on 1 sh -c "vp wait \$(vp resume ${job[$script]})"
done
control || { try logs 10 tail -qn 1 python.py.log long.sh.log && expect 0 'new list new 100000'; }

printf '#!/usr/bin/env -S need --retry 1 bash\necho old\n' | install /dev/stdin needy
try needy 20 on 1 sh -c "job=\$(vp run --detach --output needy.log needy); $(either ': >needy' :); vp wait \$job && cat needy.log"
expect 0 old

head -c $((3 << 20)) /dev/zero >input
try most 20 on 1 sh -c 'vp wait $(vp run --detach --retry 0 --output size wc -c <input) && cat size'
expect 0 $((3 << 20))
echo >>input
try more 20 on 1 sh -c 'vp run --detach wc -c <input'
[ "$status" = 1 ] && grep -q '3 MiB' more.err || fail "$seen"
{ echo '#!/bin/bash' && seq -f '# %g' 500000; } | install /dev/stdin huge
try huge 20 on 1 vp run --detach huge
[ "$status" = 1 ] && grep -q '3 MiB' huge.err || fail "$seen"
try pipe 20 on 1 sh -c 'vp wait $(yes | vp run --detach cat)'
[ "$status" = 1 ] && grep -q -- '--input -' pipe.err || fail "$seen"
try unread 20 on 1 sh -c 'vp wait $(yes | vp run --detach true)'
expect 0 ''
