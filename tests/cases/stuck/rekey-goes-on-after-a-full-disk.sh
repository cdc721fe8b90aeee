# The disk with the credentials is full when the operator takes the second step of a change of the secret. That fails, and changes nothing:
# once there is room again the step can be taken, and meanwhile the machine's node can be restarted.
machines 3
etc=/run/farm/198.18.0.1/private
spread() {
	for n in 2 3; do cp $etc/{credentials,etcd.crt,etcd.key} /run/farm/198.18.0.$n/private; done
	for n in 1 2 3; do on $n vp cluster reload; done
	for n in 1 2 3; do on $n vp cluster restart etcd$n; done
}
on 1 vp cluster rekey $etc
spread
control || { try full 20 on 1 sh -c "trap '' XFSZ; ulimit -f 0; exec vp cluster rekey $etc"; [ "$status" = 1 ] || fail "set-up: $seen"; }
try again 20 on 1 vp cluster rekey $etc
first=$seen first_status=$status
try restart 40 on 1 vp cluster restart 1
[ "$first_status $status" = "0 0" ] || fail "$first; $seen"
