# Frames that cannot move, and that lock a file in /tmp in each of the usual ways, lose no update of a shared counter.
machines 4
cat >frame <<'END'
#!/bin/bash
add='n=$(cat counter); sleep 0.1; echo $((n + 1)) >counter'
for turn in 1 2; do
	case $1 in
	command) flock /tmp/counter.lock sh -c "$add" ;;
	descriptor) (flock 9 && sh -c "$add") 9>/tmp/counter.lock ;;
	record) python3 -c 'import fcntl, os, sys; f = open("/tmp/counter.lock", "a"); fcntl.lockf(f, fcntl.LOCK_EX); os.system(sys.argv[1])' "$add" ;;
	esac
done
END
chmod +x frame
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
for way in command descriptor record; do
	echo 0 >counter
	try shot 40 on 1 $(either "vp run" dash) -c "for n in 1 2 3 4 5 6; do $(either "need -c $cores" "") ./frame $way & done; wait; cat counter"
	expect 0 12
done
