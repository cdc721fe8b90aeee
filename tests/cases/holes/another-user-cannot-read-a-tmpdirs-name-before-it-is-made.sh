# Nothing that appears in the scratch folder before a job's TMPDIR tells its name, so nobody can stop the job by making that
# folder first. Control: nobody watches.
mkdir -m 1777 scratch
vp cluster up --nodes 1 --scratch /mnt/scratch >/dev/null
build watch <<'END'
#include <stdio.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
  union { struct inotify_event event; char room[4096]; } news;
  const int watch = inotify_init();
  if (chdir("scratch") != 0 || inotify_add_watch(watch, ".", IN_CREATE) < 0) return 1;
  dprintf(1, "ready\n");
  while (read(watch, &news, sizeof news) > 0) {
    char text[256] = "";
    const char* name = readlink(news.event.name, text, sizeof text - 1) > 0 ? strstr(text, "vp-") : NULL;
    if (name != NULL) mkdir(name, 0700);
  }
}
END
trigger start watch attacker ./watch
trigger await said watch ready
try jobs 60 victim sh -c 'for i in $(seq 100); do vp run -c : || exit; done; echo rendered'
expect 0 rendered
