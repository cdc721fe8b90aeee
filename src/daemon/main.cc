// vpd: one node of a cluster.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "agent/orders.h"
#include "annals/pen.h"
#include "daemon/agent_main.h"
#include "daemon/auto_number.h"
#include "daemon/cgroups.h"
#include "daemon/crash_signals.h"
#include "daemon/daemon.h"
#include "daemon/log.h"
#include "daemon/small_objects.h"
#include "daemon/spare_buffers.h"
#include "keeper/keeper.h"
#include "net/version.h"
#include "obituary/watcher.h"
#include "os/quiet_thread.h"
#include "spawner/keepers_roll.h"
#include "spawner/warden.h"
#include "spawner/warden_orders.h"

namespace {

constexpr const char* drained_flag = "--drained";
constexpr const char* owners_flag = "--drained-by-owner";

void prepare_process() {
  ::prctl(PR_SET_NAME, program_invocation_short_name);  // It is "exe" once we have started again.
  vproc::announce_crashes();
  ::close_range(3, ~0U, CLOSE_RANGE_CLOEXEC);  // What our starter left us is not for users' programs.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  if (rlimit descriptors{}; ::getrlimit(RLIMIT_NOFILE, &descriptors) == 0) {
    descriptors.rlim_cur = descriptors.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &descriptors);
  }
}

int give_up(int status, std::string_view why) {
  fmt::print(stderr, "vpd: {}\n", why);
  return status;
}

// Such as the lock by which `vp cluster` finds this process.
std::vector<int> inherited_descriptors() {
  std::vector<int> all;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored)) {
    const int fd = std::stoi(entry.path().filename());
    if (::fcntl(fd, F_GETFD) == 0) all.push_back(fd);
  }
  return all;
}

// A daemon that has started again is still the parent of its last life's warden and kept frames.
void reap_inherited_children() {
  std::ifstream list(fmt::format("/proc/self/task/{}/children", ::getpid()));
  for (pid_t child = 0; list >> child;)
    vproc::os::start_quiet_thread([child] { ::waitpid(child, nullptr, 0); });
}

// As the same program, even if another has been installed since.
int start_again(std::vector<char*> words, const std::vector<int>& inherited, std::string drain_flag) {
  std::erase_if(words, [](std::string_view word) {
    return word == "--replace-coordinators" || word == drained_flag || word == owners_flag;
  });
  if (!drain_flag.empty()) words.push_back(drain_flag.data());
  words.push_back(nullptr);
  for (const int fd : inherited) ::fcntl(fd, F_SETFD, 0);
  ::execv("/proc/self/exe", words.data());
  return give_up(1, "cannot start again: " + std::generic_category().message(errno));
}

}  // namespace

// A sanitizer must see each object by itself.
// VPROC_PLAIN_HEAP gives glibc's heap in place of ours, and so less code of our own in a root process. It is
// off because ours is what holds a process under 2 KiB: it saves about 4%, with speed within the noise.
// Define it to measure that again (journal/memory.md).
#if !defined(VPROC_SANITIZED) && !defined(VPROC_PLAIN_HEAP)
using vproc::SmallObjects;
using vproc::SpareBuffers;

void* operator new(std::size_t size) {
  SmallObjects* const heap = SmallObjects::for_new_here;
  void* object = heap != nullptr ? heap->allocate(size) : nullptr;
  if (object == nullptr && SpareBuffers::for_new_here != nullptr)
    object = SpareBuffers::for_new_here->take(size);
  if (object == nullptr) object = std::malloc(size);
  if (object == nullptr) throw std::bad_alloc();
  return object;
}

void operator delete(void* object) noexcept {
  SmallObjects* const heap = SmallObjects::for_new;
  if (heap == nullptr || !heap->owns(object)) {
    SpareBuffers* const spares = SpareBuffers::for_new_here;
    if (spares != nullptr) return spares->give(object);
    return std::free(object);
  }
  if (heap == SmallObjects::for_new_here) {
    heap->release(object);
  } else {
    heap->release_later(object);
  }
}

void operator delete(void* object, std::size_t /*size*/) noexcept { operator delete(object); }
#endif

int main(int argc, char** argv) {
  if (argc == 1 && argv[0] == vproc::agent::spawner_name) vproc::run_spawner(argv[0]);
  if (argc == 1 && argv[0] == vproc::spawner::warden_name) vproc::spawner::run_warden();
  if (argc == 1 && argv[0] == vproc::spawner::keeper_name) vproc::keeper::run(argv[0]);
  if (argc == 1 && argv[0] == vproc::obituary::watcher_name) vproc::obituary::run_watcher();
  if (argc == 1 && argv[0] == vproc::annals::Pen::process_name) vproc::annals::Pen::run();

  vproc::Reloader::hold_signal();
  constexpr int usage_error = 2;
  std::string path, default_cgroup;
  // `--replace-coordinators` thaws a farm that is frozen because all its coordinators are lost. It is off
  // because only the operator can know that they have stopped for good. Give it to one daemon then, or in an
  // upgrade that changes the protocol (docs/operations.md). No gain was measured; journal/leases.md says why
  // the farm freezes.
  bool replace_coordinators = false;
  bool is_drained = false, is_drained_by_owner = false;
  {
    CLI::App app("One node of a vproc cluster. SIGTERM makes it move its processes away and leave.", "vpd");
    app.add_option("-c,--config", path, "A TOML file with node, credentials and [etcd] endpoints")
        ->required();
    app.add_option("--default-cgroup", default_cgroup,
                   "The cgroup to use, if it can be used and the configuration names none");
    app.set_version_flag("--version",
                         fmt::format("vpd {} (protocol {})", vproc::net::release, vproc::net::wire_version));
    app.add_flag("--replace-coordinators", replace_coordinators,
                 "Take over from the coordinators on record, which must all have stopped for good");
    app.add_flag(drained_flag, is_drained)->group("");  // Only start_again gives these.
    app.add_flag(owners_flag, is_drained_by_owner)->group("");
    try {
      app.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return app.exit(error) == 0 ? 0 : usage_error;
    }
  }
  const std::vector<int> inherited = inherited_descriptors();
  reap_inherited_children();
  bool lacks_name = false;
  auto config = vproc::net::read_file(path).and_then([&](const auto& text) {
    return vproc::parse_config(text, path, &lacks_name, [](const auto&) { return true; });
  });
  // At boot a name may be late, and the service is not started again after a usage error.
  if (!config) return give_up(lacks_name ? 1 : usage_error, config.error());
  config->is_drained = is_drained || is_drained_by_owner;
  config->is_drained_by_owner = is_drained_by_owner;
  if (config->node == vproc::no_node) {
    if (const auto claimed = vproc::claim_number(*config); !claimed) return give_up(1, claimed.error());
  }

  if (!config->cgroup.empty()) {
    const auto folder = vproc::Cgroups::prepare(config->cgroup, config->node);
    if (!folder) return give_up(usage_error, folder.error());
    config->cgroup = *folder;
  } else if (!default_cgroup.empty()) {
    const auto folder = vproc::Cgroups::prepare(default_cgroup, config->node);
    if (!folder) fmt::print(stderr, "vpd: needs' memory limits are only soft: {}\n", folder.error());
    config->cgroup = folder.value_or("");
  }

  prepare_process();
  vproc::SmallObjects::adopt_for_new();
  static vproc::SpareBuffers spare_buffers;
  vproc::SpareBuffers::for_new_here = &spare_buffers;
  vproc::open_log(*config);
  auto daemon = vproc::Daemon::open(std::move(*config), replace_coordinators);
  if (!daemon) return give_up(1, daemon.error());
  (*daemon)->run();
  if (!(*daemon)->wants_restart()) return 0;
  const char* const whose = (*daemon)->is_drained_by_owner() ? owners_flag : drained_flag;
  const std::string drain_flag = (*daemon)->is_drained() ? whose : "";
  daemon->reset();
  return start_again({argv, argv + argc}, inherited, drain_flag);
}
