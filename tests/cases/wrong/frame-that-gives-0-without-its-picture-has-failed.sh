# A command that gives 0, and leaves a file of its -o missing or as it was, gives 1, and --on fail tries it again. A picture that a failed
# attempt of the same need made does not count. Control: the needs have no -o, and all give 0 at once.
machines 3
mkdir folder
echo old | tee old rewritten >folder/old
export OPTION
OPTION=$(either -o --name)
cat >shot <<'END'
frame() { need $OPTION "$@"; echo $?; }
frame missing true
frame old /bin/true
frame folder /bin/true
frame one $OPTION two sh -c ': >one'
frame rewritten sh -c 'echo new 1<>rewritten'
frame folder sh -c 'echo new >folder/new'
frame late --retry 2 --on fail sh -c '[ $VP_ATTEMPT != 3 ] || echo late >late'
frame early --retry 1 --on fail sh -c '[ $VP_ATTEMPT = 2 ] || { echo early >early; exit 1; }'
END
for options in '' '--retry 1'; do
	rm -f late early
	try shot 30 on 1 vp run $options shot
	expect 0 "$(either '1 1 1 1 0 0 0 1' '0 0 0 0 0 0 0 0')"
	control || [[ -e late && $(grep -cE 'never made|left as it was' shot.err) = 2 ]] || fail "no reason is given: $seen"
done
try first 20 on 1 vp run need $(either '-o missing' '') true
expect "$(either 1 0)" ''
try lone 20 vsh -c "need $(either '-o missing' '') true"
expect "$(either 1 0)" ''
