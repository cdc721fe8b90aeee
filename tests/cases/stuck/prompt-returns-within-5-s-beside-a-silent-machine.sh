# Ctrl-C is pressed just as a machine with some of the shot's workers and a group's leader falls silent. The prompt is back within 5 s,
# and the script has collected its children.
machines 6
wide_shot 6 4
trigger unplug 6
ctrl_c
finish shot 30
took=$(($(milliseconds) - pressed))
[[ $status = 0 && $output = *collected ]] || fail "$seen"
((took <= 5000)) || fail "the prompt came back after $took ms"
