#include "native/calls/unheard_losses.h"

#include <csetjmp>
#include <cstddef>

#include "native/calls/calls.h"
#include "native/trace/exports.h"

namespace vproc::native::calls {
namespace {

using Unheard = Accounts::UnheardLoss;

// The beginnings of bash's structures, as its jobs.h gives them to loadable builtins.
struct BashJobCounts {
  std::int64_t most_children;
  std::array<std::int32_t, 5> children;
  std::int32_t slots;
};
struct BashJob {
  static constexpr std::int32_t in_foreground = 0x01, asynchronous = 0x20;
  Address folder, first_member;
  std::int32_t group, state, flags;
};
struct BashMember {
  Address next;  // A pipeline's form a ring.
  std::uint32_t pid;
};

// `wait` begins with a sigsetjmp, which sets this field to 1. Any other value but 0 means the same to
// siglongjmp.
constexpr std::size_t place_of_mark = offsetof(__jmp_buf_tag, __mask_was_saved);
constexpr int has_not_waited = 2;

// No value if it cannot be told.
std::optional<bool> has_member(const Tracee& bash, std::optional<Address> first, Pid child) {
  constexpr int most_members = 1024;
  if (!first) return std::nullopt;
  Address at = *first;
  for (int seen = 0; seen < most_members; ++seen) {
    if (at == 0 || (seen != 0 && at == *first)) return false;
    const auto member = bash.load<BashMember>(at);
    if (!member) break;
    if (member->pid == child.number) return true;
    at = member->next;
  }
  return std::nullopt;
}

// Outside its table of jobs, bash keeps a command substitution with the pipeline that it is starting, and
// process substitutions in a list.
bool is_no_substitution(const Tracee& bash, const Exports& exports, Pid child) {
  return std::ranges::all_of(std::array{"the_pipeline", "procsubs"}, [&](std::string_view list) {
    return has_member(bash, bash.load<Address>(exports.find(list)), child) == false;
  });
}

// A child of which bash has no record has been disowned, or was started before bash was executed.
bool is_background_job(const Tracee& bash, const Exports& exports, Pid child) {
  const auto counts = bash.load<BashJobCounts>(exports.find("js"));
  const auto table = bash.load<Address>(exports.find("jobs"));
  if (!counts || !table) return false;
  for (std::int32_t slot = 0; slot < counts->slots; ++slot) {
    const auto entry = bash.load<Address>(*table + slot * sizeof(Address));
    if (!entry) return false;
    const auto job = *entry != 0 ? bash.load<BashJob>(*entry) : std::nullopt;
    if (job && has_member(bash, job->first_member, child) == true)
      return (job->flags & (BashJob::in_foreground | BashJob::asynchronous)) == BashJob::asynchronous;
  }
  return is_no_substitution(bash, exports, child);
}

void watch_for_wait(Syscall& call, Pid child) {
  const Exports exports(call.tracee);
  const auto is_off = [&](std::string_view flag) { return call.tracee.load<int>(exports.find(flag)) == 0; };
  const Address jump = exports.find("wait_intr_buf");
  if (jump == 0 || !is_off("wait_intr_flag") || !is_off("interactive_shell") ||
      !is_background_job(call.tracee, exports, child) ||
      !call.tracee.store(jump + place_of_mark, has_not_waited))
    return;
  call.process.accounts.unheard_loss = Unheard::until_it_waits;
}

// make would take what the command had written so far for all of it, and build by that.
void end_if_shell_function(Syscall& call, Pid child) {
  if (call.tracee.load<std::uint32_t>(Exports(call.tracee).find("shell_function_pid")) != child.number)
    return;
  call.self.add_notice(
      {.text = "make was killed, since a failure or a deadline ended the command of its $(shell ...)",
       .forbids_success = false});
  call.process.kill_by(SIGKILL);
}

}  // namespace

void note_collected(Syscall& call, const Waited& child) {
  const bool was_lost = child.status == Status::node_failure() || child.loss != Loss::none;
  if (was_lost && call.process.binary().ends_with("make")) end_if_shell_function(call, child.pid);
  if (child.loss != Loss::none && call.process.binary().ends_with("/bash")) watch_for_wait(call, child.pid);
}

void note_kill(Process& sender) {
  if (sender.accounts.unheard_loss == Unheard::until_it_waits) sender.accounts.unheard_loss = Unheard::none;
}

bool wants_exit_watched(const Process& process) {
  return process.accounts.unheard_loss == Unheard::until_it_waits;
}

void settle_unheard_loss(Process& process, const Tracee& tracee) {
  if (process.accounts.unheard_loss != Unheard::until_it_waits) return;
  const std::optional<int> mark = tracee.load<int>(Exports(tracee).find("wait_intr_buf") + place_of_mark);
  process.accounts.unheard_loss = mark == has_not_waited ? Unheard::for_good : Unheard::none;
}

void report_unheard_loss(Process& process, Status end) {
  if (process.accounts.unheard_loss == Unheard::for_good && end == Status::exited(0))
    process.self().add_notice({std::string(need_lost_unheard)});
}

}  // namespace vproc::native::calls
