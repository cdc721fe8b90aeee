# bulky.sh TAG BYTES: children on other machines each leave a large file in /tmp, which has its name only once it is whole.
hello
for k in 1 2 3; do
	{
		be c$k
		hello
		roam
		say home "$(whereami)"
		yes | head -c "$2" >"/tmp/$1.part$k" && [ "$(wc -c <"/tmp/$1.part$k")" = "$2" ] && mv "/tmp/$1.part$k" "/tmp/$1.$k" || leave 9
		sleep 1
		leave 0
	} &
done
collect
sleep 0.3
leave 0
