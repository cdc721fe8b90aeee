#include "os/lifeline.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <tuple>

namespace vproc::os {

std::optional<Lifeline> Lifeline::make() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return std::nullopt;
  Fd watched(ends[0]);
  const Fd writing(ends[1]);
  fcntl(watched.get(), F_SETPIPE_SZ, 4096);  // A thousand of the usual size would use up their user's quota.
  const std::string path = "/proc/self/fd/" + std::to_string(writing.get());
  Fd held(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (!held) return std::nullopt;
  return Lifeline{std::move(held), std::move(watched)};
}

// A write fails only if the pipe is full of the bytes of spawners that were killed, and those stay.
void Lifeline::add_holder(int held) { std::ignore = write(held, "+", 1); }

void Lifeline::remove_holder(int held) {
  char byte = 0;
  std::ignore = read(held, &byte, 1);
}

bool Lifeline::has_holder(int held) {
  int bytes = 0;
  return ioctl(held, FIONREAD, &bytes) != 0 || bytes != 0;
}

bool Lifeline::has_ended_in_order(int watched) {
  char byte = 0;
  return read(watched, &byte, 1) == 0;
}

}  // namespace vproc::os
