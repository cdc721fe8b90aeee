# Machines fall silent 2 s apart, before and after a Ctrl-C. One is a coordinator's, and each is the origin of workers elsewhere.
# The workers on healthy machines, shells and real programs, stop within 1 s.
machines 8
wide_shot 8 4
for n in 8 2 7; do
	trigger sleep 2
	trigger unplug $n
done
ctrl_c
trigger sleep 2
trigger unplug 6
finish shot 30
[[ $status = 0 && $output = *collected ]] || fail "$seen"
stopped_within 1000 8 1 3 4 5
