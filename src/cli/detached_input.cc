#include "cli/detached_input.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace vproc::cli {
namespace {

// It stops one byte past the limit.
net::Outcome<std::string> read_input(bool is_file) {
  std::string text(client::Launch::longest_input + 1, '\0');
  const off_t start = is_file ? ::lseek(STDIN_FILENO, 0, SEEK_CUR) : 0;
  std::size_t size = 0;
  for (ssize_t count = 1; count != 0 && size < text.size(); size += count) {
    pollfd input{STDIN_FILENO, POLLIN};
    ::poll(&input, 1, -1);  // It may be in non-blocking mode.
    const std::size_t room = text.size() - size;
    count = is_file ? ::pread(STDIN_FILENO, &text[size], room, start + static_cast<off_t>(size))
                    : ::read(STDIN_FILENO, &text[size], room);
    if (count < 0) return net::system_failure("cannot read stdin");
  }
  text.resize(size);
  return text;
}

bool is_at_end() {
  pollfd input{STDIN_FILENO, POLLIN};
  int unread = 0;
  return ::poll(&input, 1, 0) == 1 && ::ioctl(STDIN_FILENO, FIONREAD, &unread) == 0 && unread == 0;
}

}  // namespace

net::Outcome<> take_detached_input(client::Launch& launch, bool is_asked_for) {
  struct stat input {};
  if (::fstat(STDIN_FILENO, &input) != 0 || (::fcntl(STDIN_FILENO, F_GETFL) & O_ACCMODE) == O_WRONLY)
    return {};
  if (!S_ISREG(input.st_mode) && !is_asked_for) {
    launch.lacks_input = (S_ISFIFO(input.st_mode) || S_ISSOCK(input.st_mode)) && !is_at_end();
    return {};
  }
  net::Outcome<std::string> text = read_input(S_ISREG(input.st_mode));
  if (!text) return net::failure(text.error());
  if (text->size() > client::Launch::longest_input) {
    return net::failure(
        "a detached job's stdin may have 3 MiB at most: redirect inside the job, as in -c './shot <list', "
        "and give vp </dev/null");
  }
  launch.input = std::move(*text);
  return {};
}

}  // namespace vproc::cli
