# A kept frame's mapped picture is on the server when its status is told. It is ended, aloud and before any harm, if it opens a file
# that another machine keeps open to append to or to change in place, or a file that its machine has otherwise than its job's.
. lib/kept.sh
declared='--exact fuse --exact overlay' plan='--cores 2 --tag 2=second --tag 3=third' machines 3
caching=actimeo=0 file_server 1 2 3
run() { try job 30 on 1 env -C files vp run --place here -c "$1"; }
is_loud() { [ "$status" != 0 ] && grep -q "$1" job.err || fail "$seen"; }
keep='need --keep --retry 0'

cat >server/paint.py <<'END'
import ctypes, mmap, os
picture = os.open("picture", os.O_RDWR | os.O_CREAT)
os.ftruncate(picture, 5)
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
pixels = libc.mmap(None, 5, mmap.PROT_WRITE, mmap.MAP_SHARED, picture, 0)
os.close(picture)
ctypes.memmove(pixels, b"whole", 5)
END
run "$keep -t second python3 paint.py; cat /mnt/server/picture"
expect 0 whole

run "$keep -t second --timeout 2 --log last sh -c 'while :; do echo line; echo line >>/mnt/said; sleep 0.02; done'; cat last"
(($(wc -l <job.out) >= $(wc -l <said))) || fail "a frame that timed out has lost the end of its log"

# ./note LINE FILE: it has the log open until there is that file.
install /dev/stdin server/note <<'END'
#!/bin/sh
exec >>log
echo "$1"
touch "/mnt/$1.done"
until [ -e "/mnt/$2" ]; do sleep 0.1; done
END
beside() { run "$keep -t second ./note $1 $2.end & until [ -e /mnt/$1.done ]; do sleep 0.1; done; $3 ./note $2 $2.done; touch /mnt/$2.end; wait"; }
beside a b "$keep -t second"
expect 0 ''
beside c d 'need -t third'
expect 0 ''
beside e f "$keep -t third"
is_loud 'another machine is writing /mnt/files/log'
[ "$(paste -sd' ' server/log)" = 'a b c d e' ] || fail "the log has '$(paste -sd' ' server/log)'"
run "for tag in second third; do $keep -t \$tag sh -c 'for n in \$(seq 50); do echo line >>lines; done' & done; wait; wc -l <lines"
expect 0 100
run "$keep -t second sh -c 'exec 3<>picture; touch /mnt/open; until [ -e /mnt/closed ]; do sleep 0.1; done' &
	until [ -e /mnt/open ]; do sleep 0.1; done; $keep -t third python3 paint.py; touch /mnt/closed; wait"
is_loud 'another machine is writing /mnt/files/picture'
build server/append <<'END'
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) {
  struct open_how how = {.flags = O_WRONLY | O_APPEND};
  return write(syscall(SYS_openat2, AT_FDCWD, "lines", &how, sizeof how), "line\n", 5) != 5;
}
END
run "need -t second sh -c 'exec >>lines; touch /mnt/held; until [ -e /mnt/freed ]; do sleep 0.1; done' &
	until [ -e /mnt/held ]; do sleep 0.1; done; $keep -t third ./append; touch /mnt/freed; wait"
is_loud 'another machine is writing /mnt/files/lines'
run "$keep -t second sh -ec 'for n in \$(seq 50); do mkdir d; echo line >>d/list; rm -r d; done'"
expect 0 ''

mkdir opt
for n in 1 2 3; do on $n sh -c "mount -t tmpfs tmpfs /mnt/opt; echo version $((n == 3)) >/mnt/opt/plug-in"; done
run "$keep -t second sh -c 'cat /mnt/opt/plug-in'"
expect 0 'version 0'
run "$keep -t third sh -c 'cat /mnt/opt/plug-in'"
is_loud /mnt/opt/plug-in
[ -z "$output" ] || fail "$seen"
for n in 1 2 3; do on $n sh -c 'mkdir -p opt/app/bin opt/app/plug-ins; echo "[ -e /mnt/opt/app/settings ] && echo rendered || echo plain" >opt/app/bin/render'; done
for n in 1 2; do on $n touch opt/app/plug-ins/glow opt/app/settings; done
sleep 2 # What has changed since a job began is not compared.
for use in 'ls /mnt/opt/app/plug-ins' 'sh /mnt/opt/app/bin/render'; do
	run "$keep -t second $use >/dev/null"
	expect 0 ''
	run "$keep -t third $use"
	is_loud /mnt/opt/app
	[ -z "$output" ] || fail "$seen"
done
within 10 no_keeper || fail "a keeper is left"
