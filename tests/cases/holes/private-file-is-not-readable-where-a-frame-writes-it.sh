# A frame overwrites a file of mode 600 in /tmp, and writes another into its user's older folder of mode 700. No other user
# can read either while it runs, on any machine. Control: plain dash.
machines 2
use_farms_tmp
on 1 victim sh -c 'umask 077; echo old >/tmp/plate; mkdir /tmp/private'
cat >frame <<'END'
#!/bin/sh
echo secret >/tmp/plate
python3 -c 'import os; os.makedirs("/tmp/private", exist_ok=True); open("/tmp/private/plate", "w").write("secret\n")'
echo written
until [ -e over ]; do sleep 0.1; done
END
chmod +x frame
start shot on 1 victim $(either "vp run" dash) -c './frame & wait $!'
await said shot written
for n in 1 2; do
	open=$(on $n attacker grep -ls secret /tmp/plate /tmp/private/plate | paste -sd' ' || true)
	[ -z "$open" ] || fail "another user can read $open on machine $n"
done
touch over
finish shot 20
[ "$status: $(on 1 cat /tmp/plate /tmp/private/plate | paste -sd' ')" = "0: secret secret" ] || fail "$seen"
