// What a probe can do. An action that is under way is part of the probe's image, and moves with it.
#pragma once

#include <string>
#include <variant>

#include "base/timers.h"
#include "vproc/vproc.h"

namespace vproc::sim {
namespace act {

struct Idle {};  // Until something wakes it.
struct Sleep {
  Duration span{};
};
struct Fork {
  ForkOptions options;
};
struct Exec {
  bool new_host = false;
};
struct Exit {
  int code = 0;
};
struct Wait {
  WaitFor what;
  bool hang = true;
};
struct Signal {
  Scope target;
  int signal = 0;
};
struct Handle {
  int signal = 0;
  Disposition disposition = Disposition::caught;
};
struct Block {
  SignalMask mask = 0;
};
struct SetGroup {
  std::uint32_t pid = 0, pgid = 0;
};
struct NewSession {};
struct Move {
  std::uint32_t pid = 0;
  NodeId to{};
};
struct Inspect {
  std::uint32_t pid = 0;
};
struct AskIfOrphaned {};
struct GetPpid {};
struct Subreap {
  bool is_subreaper = true;
};
struct WatchParent {};  // Asks for a parent-death signal.

}  // namespace act

using Action = std::variant<act::Idle, act::Sleep, act::Fork, act::Exec, act::Exit, act::Wait, act::Signal,
                            act::Handle, act::Block, act::SetGroup, act::NewSession, act::Move, act::Inspect,
                            act::AskIfOrphaned, act::GetPpid, act::Subreap, act::WatchParent>;

struct Outcome {
  Vproc::CallResult call;
  std::optional<Waited> waited;
  std::optional<Pid> child;
};

std::string describe(const Action& action);
std::string describe(const Outcome& outcome);

}  // namespace vproc::sim
