# `vp run` is held up inside its own append to a log, while another job begins to append to it from another machine. Since lines may then be lost,
# it fails. Control: no other job comes, and it succeeds.
machines 3
file_server 2 3
gcc -shared -fPIC -o slow.so -x c - <<'END'
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int fd, const void* bytes, size_t size) {
  if (size == 4 && memcmp(bytes, "own\n", 4) == 0)
    for (close(creat("held", 0600)); access("go", F_OK) != 0;) usleep(20000);
  return syscall(SYS_write, fd, bytes, size);
}
END
start shot on 1 sh -c 'LD_PRELOAD=./slow.so exec vp run --place here -c "echo own" >>server/log'
await test -e held
trigger start other on 1 vp run --place here -c 'migrate 3; exec >>files/log; : >ready; sleep 60'
trigger await test -e ready
sleep 0.3
touch go
finish shot 20
expect "$(either 1 0)" ''
