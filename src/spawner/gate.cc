#include "spawner/gate.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <nftables/libnftables.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace vproc::spawner {
namespace {

// The library is not linked, since every agent would then map it and five others.
template <class Function>
Function* find(void* library, const char* name) {
  return reinterpret_cast<Function*>(dlsym(library, name));
}
#define NFT(function) find<decltype(function)>(library_, #function)

bool destroy_connections_to(std::uint16_t port) {
  std::array<std::string, 7> words{"ss", "-K", "-t", "-n", "state", "all", fmt::format("dport = :{}", port)};
  std::array<char*, words.size() + 1> arguments{};
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t child = 0;
  const int error = posix_spawnp(&child, "ss", &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  int status = 0;
  return error == 0 && waitpid(child, &status, 0) == child && status == 0;
}

}  // namespace

Gate::Gate(std::string name) : table_("inet " + std::move(name)) {
  library_ = geteuid() == 0 ? dlopen("libnftables.so.1", RTLD_NOW) : nullptr;
  if (library_ == nullptr) {
    trouble_ = geteuid() == 0 ? "libnftables is not installed" : "the daemon is not root";
    return;
  }
  context_ = NFT(nft_ctx_new)(NFT_CTX_DEFAULT);
  if (context_ == nullptr) {
    trouble_ = "libnftables could not start";
    return;
  }
  NFT(nft_ctx_buffer_output)(context_);
  NFT(nft_ctx_buffer_error)(context_);
}

std::string Gate::run(const std::string& commands) {
  if (context_ == nullptr) return trouble_;
  const bool has_failed = NFT(nft_run_cmd_from_buffer)(context_, commands.c_str()) != 0;
  NFT(nft_ctx_get_output_buffer)(context_);
  const std::string error = NFT(nft_ctx_get_error_buffer)(context_);
  return has_failed ? "nftables: " + error.substr(0, error.find('\n')) : "";
}

// One transaction, which also makes again what a reload of the firewall has removed. An element's timeout
// outlasts steps of the wall clock, and the time of day a suspend.
std::string Gate::set(const Ports& ports, Duration left) {
  std::string commands = fmt::format(
      "add table {0}; add set {0} leased {{ type inet_service; flags timeout; }}; flush set {0} leased\n"
      "add chain {0} gate {{ type filter hook output priority 0; }}; flush chain {0} gate\n",
      table_);
  const auto end = std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now() + left);
  for (const std::uint16_t port : ports) {
    if (left >= 10ms)
      commands += fmt::format("add element {} leased {{ {} timeout {}ms }}\n", table_, port, left / 1ms);
    for (const std::string_view protocol : {"tcp", "udp"}) {
      commands += fmt::format(
          "add rule {0} gate {1} dport @leased meta time < {3} accept; add rule {0} gate {1} dport {2} "
          "drop\n",
          table_, protocol, port, end.time_since_epoch().count());
    }
  }
  return run(commands);
}

std::string Gate::remove() { return exists() ? run("delete table " + table_) : ""; }

bool Gate::exists() { return run(fmt::format("list chain {} gate", table_)).empty(); }

bool destroy_connections_to(const Ports& ports) {
  return std::ranges::count_if(ports, [](std::uint16_t port) { return !destroy_connections_to(port); }) == 0;
}

}  // namespace vproc::spawner
