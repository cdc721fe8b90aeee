# No frame asks for room, but `vp run --need` gives each a seat. They are started by this shell, by bash and by xargs.
hello
for k in 1 2 3; do witness span "shell$k" - 0 400 & done
bash -c 'for k in 1 2 3; do witness span "bash$k" - 0 400 & done; wait' &
printf 'xargs%s\n' 1 2 3 | xargs -P 3 -I NAME witness span NAME - 0 400 &
wait
leave 0
