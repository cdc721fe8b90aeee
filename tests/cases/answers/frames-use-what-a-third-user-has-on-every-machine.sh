# Frames that cannot move run a program that one colleague has put in every machine's /tmp, and read a file that only their own
# machine has.
machines 2
for n in 1 2; do on $n attacker sh -ec 'mkdir /tmp/kit; printf "#!/bin/sh\necho rendered\n" >/tmp/kit/tool; chmod +x /tmp/kit/tool'; done
on 2 attacker sh -c 'echo licence >/tmp/licence'
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
for shell in "$(command -v vsh)" /bin/dash; do
	rm -f on-*
	cat >frame <<END
#!$shell
: >on-\$(hostname)
until [ -e on-render1 -a -e on-render2 ]; do sleep 0.05; done
[ \$(hostname) = render1 ] || read -r word </tmp/licence || exit
/tmp/kit/tool || exit
[ \$(hostname) = render1 ] || : >on-end
until [ -e on-end ]; do sleep 0.05; done # It keeps home full.
END
	chmod +x frame
	try shot 30 on 1 victim vp run -c "need -c $cores ./frame & one=\$!; need -c $cores ./frame && wait \$one"
	expect 0 "rendered rendered"
done
