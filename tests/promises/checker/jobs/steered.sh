# steered.sh PREFIX FRAMES STEPS [OPTION...]: once it has been given a line, runs so many frames, each under a need with those options.
prefix=$1 frames=$2 steps=$3
shift 3
frame() { exec bash /mnt/jobs/steps "$1" "$steps" "$(whereami)"; }
hello
read -r go
k=0
while [ $((k += 1)) -le "$frames" ]; do
	need --retry "$RETRIES" --name "$prefix$k" --log "$WORK/$prefix$k" "$@" frame "$prefix$k" 3>&- &
	say frame "$prefix$k" $!
done
collect
leave 0
