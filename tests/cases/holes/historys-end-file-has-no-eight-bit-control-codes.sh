# Another user's job has the control code CSI (U+009B) in its name. The history's files, which are read with `cat`, escape it as they do ESC.
# Control: the name has ESC.
vp cluster up --nodes 1 --history /mnt/history >/dev/null
attacker vp run --name "$(either $'\xc2\x9b2J' $'\e[2J')" need true
await sh -c 'grep -qs 2J history/*/*.end'
! LC_ALL=C grep -q $'\xc2\x9b\|\e' history/*/* || fail "the job's end has the control code itself"
