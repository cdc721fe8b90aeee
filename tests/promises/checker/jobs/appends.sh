# A real shell opens one log for each of its frames, which are placed on other machines.
hello
bash -c '
	for k in {1..8}; do sh -c "sleep 0.$k && echo frame $k" >>"$WORK/log" & frames+=($!); done
	for frame in "${frames[@]}"; do wait "$frame" || exit; done'
say frames $?
leave 0
