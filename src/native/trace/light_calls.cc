#include "native/trace/light_calls.h"

#include <sys/mman.h>

#include <algorithm>

namespace vproc::native {
namespace {

enum class Use : std::uint8_t { looks, looks_or_describes, opens, changes };

struct LightCall {
  std::uint32_t number = 0;
  Use use = Use::looks;
  int flags = 0;                  // The place of that argument.
  std::uint32_t heavy_flags = 0;  // With any of these, the call is not light.
  bool only_reads = false;        // The entry is for a mapping with no other right.
};

constexpr int protection_argument = 2;
constexpr std::uint32_t changing_flags = O_ACCMODE | O_CREAT | O_TRUNC;
constexpr auto light_calls = std::to_array<LightCall>({
    {SYS_newfstatat, Use::looks_or_describes, 3},
    {SYS_openat, Use::opens, 2, O_APPEND},
    {SYS_statx, Use::looks_or_describes, 2},
    {SYS_mmap, Use::looks, 3, MAP_ANONYMOUS, /*only_reads=*/true},
    {SYS_mmap, Use::looks, 3, MAP_SHARED | MAP_ANONYMOUS},
    {SYS_open, Use::opens, 1, O_APPEND},
    {SYS_access},
    {SYS_readlink},
    {SYS_stat},
    {SYS_lstat},
    {SYS_faccessat},
    {SYS_faccessat2},
    {SYS_readlinkat},
    {SYS_statfs},
    {SYS_getxattr},
    {SYS_lgetxattr},
    {SYS_getcwd},
    {SYS_unlink, Use::changes},
    {SYS_unlinkat, Use::changes},
    {SYS_mkdir, Use::changes},
    {SYS_mkdirat, Use::changes},
    {SYS_rename, Use::changes},
    {SYS_chmod, Use::changes},
    {SYS_chdir, Use::changes},
    {SYS_creat, Use::changes},
});

constexpr sock_filter load_argument(int place) {
  return BPF_STMT(BPF_LD | BPF_W | BPF_ABS,
                  static_cast<std::uint32_t>(offsetof(seccomp_data, args) + place * sizeof(std::uint64_t)));
}
constexpr sock_filter load_number = BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr));
constexpr sock_filter give(std::uint32_t action) { return BPF_STMT(BPF_RET | BPF_K, action); }
constexpr sock_filter unless_equal(std::uint32_t value, std::size_t skipped) {
  return BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, static_cast<std::uint8_t>(skipped));
}

// Decides for any call that the rules would trap.
std::vector<sock_filter> ending_for(const Traps& traps) {
  const std::uint32_t ask = traps.has_listener ? SECCOMP_RET_USER_NOTIF : SECCOMP_RET_TRACE;
  const std::uint32_t for_look = traps.lets_looks_by ? SECCOMP_RET_ALLOW : ask;
  const std::uint32_t for_reading = traps.level < TrapLevel::terminal ? for_look : ask;  // For /dev/tty.
  std::vector<sock_filter> ending{
      load_argument(5), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint32_t>(free_pass), 0, 1),
      give(SECCOMP_RET_TRACE), load_number};
  for (const LightCall& call : light_calls) {
    const std::uint32_t otherwise = call.use == Use::changes ? ask
                                    : call.use == Use::opens ? for_reading
                                                             : for_look;
    const std::uint32_t asking_flags = call.use == Use::opens                ? changing_flags
                                       : call.use == Use::looks_or_describes ? AT_EMPTY_PATH
                                       : call.only_reads ? MAP_SHARED  // mprotect may make it writable.
                                                         : 0;
    std::vector<sock_filter> decision{load_argument(call.flags),
                                      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, call.heavy_flags, 0, 1),
                                      give(SECCOMP_RET_TRACE),
                                      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, asking_flags, 0, 1),
                                      give(ask),
                                      give(otherwise)};
    if (call.only_reads) {
      decision.insert(decision.begin(),
                      {load_argument(protection_argument), unless_equal(PROT_READ, decision.size())});
      decision.push_back(load_number);
    }
    ending.push_back(unless_equal(call.number, decision.size()));
    ending.insert(ending.end(), decision.begin(), decision.end());
  }
  ending.push_back(give(SECCOMP_RET_TRACE));
  return ending;
}

}  // namespace

bool is_light_call(const Registers& call) {
  const auto* known = std::ranges::find_if(light_calls, [&](const LightCall& light) {
    return light.number == call.call() &&
           (!light.only_reads || call.int_arg(protection_argument) == PROT_READ);
  });
  return known != light_calls.end() && (call.arg(known->flags) & known->heavy_flags) == 0;
}

std::vector<sock_filter> lighten(std::vector<sock_filter> filter, const Traps& traps) {
  if (filter.empty() || !traps.making || traps.is_bare) return filter;
  for (std::size_t i = 0; i < filter.size(); ++i) {
    if (filter[i].code == (BPF_RET | BPF_K) && filter[i].k == SECCOMP_RET_TRACE)
      filter[i] = BPF_STMT(BPF_JMP | BPF_JA, static_cast<std::uint32_t>(filter.size() - i - 1));
  }
  const std::vector<sock_filter> ending = ending_for(traps);
  filter.insert(filter.end(), ending.begin(), ending.end());
  return filter;
}

}  // namespace vproc::native
