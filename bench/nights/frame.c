// A frame of bench/night.py, which keeps its own record. It sleeps, so that one host can stand for a farm.
//
//   frame render RECORDS NAME STEPS SCENE PICTURE SICK
//   frame report RECORDS NAME                             Its parent has seen it succeed.
//
// The picture has a line for each step, made from the scene. At SIGUSR1 or SIGTERM the frame keeps what it
// has, and exits with 0, as renderers do. With VP_RESUME=1 it goes on from its copy in VP_CHECKPOINT. It
// fails on a machine that has the file SICK. If SKIPS is set, it keeps no checkpoint, and does nothing if the
// picture exists.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { step_ms = 100, line_size = 32 };

static volatile sig_atomic_t must_stop;
static void stop(int signal) { must_stop = signal; }

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static void require(int holds, const char* what) {
  if (holds) return;
  perror(what);
  exit(1);
}

static int open_record(const char* folder, const char* name) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s.%.6f.%d", folder, name, now(), getpid());
  const int record = open(path, O_WRONLY | O_CREAT | O_EXCL, 0644);
  require(record >= 0, path);
  return record;
}

static void note(int record, const char* event) {
  char machine[64] = "";
  gethostname(machine, sizeof machine - 1);
  require(dprintf(record, "%.6f %s %s\n", now(), machine, event) > 0, "record");
}

static int render(int record, int steps, const char* scene_path, const char* picture_path, const char* sick) {
  note(record, "began");
  if (access(sick, F_OK) == 0) {
    note(record, "failed");
    return 1;
  }
  const int skips = getenv("SKIPS") != NULL;
  if (skips && access(picture_path, F_OK) == 0) {
    note(record, "skipped");
    return 0;
  }
  char scene[line_size - 8] = "";
  FILE* scene_file = fopen(scene_path, "r");
  require(scene_file != NULL && fscanf(scene_file, "%23s", scene) == 1, scene_path);
  fclose(scene_file);

  const char* resume = getenv("VP_RESUME");
  char work_path[4096], line[line_size + 8];
  snprintf(work_path, sizeof work_path, "%s/work", getenv("VP_CHECKPOINT"));
  const int work = open(skips ? "/dev/null" : work_path,
                        O_RDWR | O_CREAT | (resume != NULL && *resume == '1' ? 0 : O_TRUNC), 0644);
  require(work >= 0, work_path);
  const int picture = open(picture_path, O_WRONLY | O_CREAT | O_TRUNC, 0644);
  require(picture >= 0, picture_path);
  int step = 0;
  for (; read(work, line, line_size) == line_size; ++step)
    require(write(picture, line, line_size) == line_size, picture_path);
  for (; step < steps; ++step) {
    struct timespec left = {0, step_ms * 1000000L};
    while (!must_stop && nanosleep(&left, &left) != 0 && errno == EINTR) continue;
    if (must_stop) break;
    snprintf(line, sizeof line, "%06d %-24s\n", step, scene);
    require(pwrite(picture, line, line_size, (off_t)step * line_size) == line_size, picture_path);
    require(pwrite(work, line, line_size, (off_t)step * line_size) == line_size, work_path);
    note(record, "step");
  }
  require(close(work) == 0, work_path);
  require(close(picture) == 0, picture_path);
  require(printf("%s is %s\n", picture_path, must_stop ? "unfinished" : "done") > 0 && fflush(stdout) == 0,
          "stdout");
  note(record, must_stop ? "stopped" : "finished");
  return 0;
}

int main(int count, char** words) {
  signal(SIGUSR1, stop);
  signal(SIGTERM, stop);
  if (count == 8 && strcmp(words[1], "render") == 0)
    return render(open_record(words[2], words[3]), atoi(words[4]), words[5], words[6], words[7]);
  if (count != 4 || strcmp(words[1], "report") != 0) return 2;
  note(open_record(words[2], words[3]), "reported");
  return 0;
}
