// vsh: the cluster's shell on one embedded node, with no cluster and no set-up.
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>

#include "base/ids.h"
#include "os/self.h"
#include "shell/signature.h"
#include "vsh/lone_node.h"

namespace {

// An ELF note with a name and no content.
struct SignatureNote {
  constexpr SignatureNote() { std::ranges::copy(vproc::shell::vsh_signature, name.begin()); }

  std::uint32_t name_size = 16, content_size = 0, type = 0;
  std::array<char, 16> name{};
};
[[gnu::used, gnu::section(".note.vsh"), gnu::aligned(4)]] constexpr SignatureNote signature_note;

}  // namespace

int main(int /*count*/, char** arguments) {
  using namespace vproc::vsh;
  const auto parent = static_cast<std::uint32_t>(getppid());
  // In a container our PID may be 1, which is the node's init.
  if (getpid() != vproc::init_pid.number) vproc::borrowed_pid = getpid();
  const Front front = Front::start();
  Inheritance inheritance = take_inheritance(arguments);
  LoneNode node(front,
                {.kill_outside = [](int target, int signal) { return kill(target, signal) == 0 ? 0 : errno; },
                 .outside_parent = parent,
                 .entered =
                     [&front](vproc::Pid pid, const std::string& folder) {
                       if (vproc::borrowed_pid == pid.number) front.enter(folder);
                     },
                 .processor_time = vproc::os::processor_time_of_thread,
                 .restore_every_step = std::getenv("VSH_RESTORE_EVERY_STEP") != nullptr});
  node.run(std::move(inheritance));
}
