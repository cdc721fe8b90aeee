# A program makes a file in /mnt/ssd at home, where nothing needs to be checked, and is then moved. It does not read what another user
# has put under the name of its user's file there. Nor does it write a private file that others can read. Control: it is not moved.
machines_with_disks 2
on 1 victim sh -ec 'echo genuine >/mnt/ssd/style; umask 077; echo old >/mnt/ssd/plate'
on 2 attacker sh -ec 'echo planted >/mnt/ssd/style'
cat >frame.py <<'END'
import os, sys, time
def await_turn(name):
    print(os.getpid(), name, flush=True)
    while not os.path.exists(name): time.sleep(0.05)
open("/mnt/ssd/scratch", "w").close()
os.unlink("/mnt/ssd/scratch")
await_turn("go")
if sys.argv[1] == "reads": print(open("/mnt/ssd/style").read(), end="")
else: open("/mnt/ssd/plate", "w").write("secret\n")
await_turn("over")
END
for way in reads writes; do
	rm -f go over
	start job on 1 victim vp run --place here python3 frame.py $way
	await said job go
	trigger on 1 vp migrate "$(cut -d' ' -f1 job.out)" 2
	touch go
	await said job over
	! said job planted || fail "it read the other user's file"
	! on 2 attacker grep -qs secret /mnt/ssd/plate || fail "another user can read the private file"
	touch over
	finish job 30
	[ "$status" = 0 ] || fail "$seen"
done
[ "$(on 1 cat /mnt/ssd/plate)" = secret ] || fail "the private file has '$(on 1 cat /mnt/ssd/plate)'"
