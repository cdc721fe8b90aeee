# A renderer writes a picture from a later thread, after its first has left by pthread_exit, and says so through a pipe.
# The reader, on another machine, then sees the new picture. In the control the first thread stays.
build renderer <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
static void* work(void*) {
  sleep(1);
  if (write(open("files/picture", O_WRONLY), "new\n", 4) != 4 || write(1, "done\n", 5) != 5) exit(1);
  while (access("seen", F_OK) != 0) usleep(100000);
  exit(0);
}
int main(int, char** words) {
  pthread_t thread;
  pthread_create(&thread, NULL, work, NULL);
  if (words[1][0] == 'l') pthread_exit(NULL);
  pause();
}
END
machines 3
caching='' locking='' file_server 1 2 3
echo old >server/picture
try shot 30 on 1 vp run -c '(migrate 2 && ./renderer $0) | (migrate 3 && read -r _ && cat files/picture; : >seen)' "$(either leave stay)"
expect 0 new
