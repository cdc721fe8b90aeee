// Reads and writes that the filter lets go by must never meet a proxy or a signalfd. Before a call that could
// bring that about, the program adds a second filter, which traps them all.
#include <sys/syscall.h>

#include <boost/asio/post.hpp>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr Duration doubt_interval = 20ms;

void ask_for_pipes_in_doubt(Services& services) {
  services.pipes_in_doubt.clear();
  for (const int end : services.daemon.ask(bridge::ListHomes{.only_in_doubt = true})) {
    if (const auto pipe = procfs::inode_behind(procfs::self, end)) services.pipes_in_doubt.insert(*pipe);
  }
}

// For a call that has its answer. Another can be made only once this one has returned.
Task make_return(Syscall& call) {
  call.doze();
  if (call.is_running()) call.tracee.interrupt();
  while (call.is_running()) co_await call.changed();
}

Task inject_filter(Syscall& call, Address filter, unsigned short length, bool& is_added) {
  const Address program = filter - sizeof(sock_fprog);
  call.tracee.store(program, sock_fprog{length, std::bit_cast<sock_filter*>(filter)});
  auto add = RemoteCall::to(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                            SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW, program);
  co_await call.inject(add);
  is_added = add.result == 0;
}

}  // namespace

Task add_filter(Syscall& call, Address filter, unsigned short length) {
  const Address program = filter - sizeof(sock_fprog);
  call.tracee.store(program, sock_fprog{length, std::bit_cast<sock_filter*>(filter)});
  call.rewritten.set_call(SYS_seccomp);
  call.rewritten.set_arg(0, SECCOMP_SET_MODE_FILTER);
  call.rewritten.set_arg(1, SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW);
  call.rewritten.set_arg(2, program);
  co_await call.run();
}

Task trap_all_transfers(Syscall& call) {
  co_await add_filter(call, call.stash(second_filter), second_filter.size());
  if (call.result() != 0) co_return call.fail(EPERM);
  call.process.traits.untrapped = Untrapped::no_longer;
  call.restart();
}

Task inject_second_filter(Syscall& call) {
  bool is_added = false;
  co_await inject_filter(call, call.stash(second_filter), second_filter.size(), is_added);
  if (!is_added) co_return;
  Traits& traits = call.process.traits;
  if (std::exchange(traits.untrapped, Untrapped::no_longer) == Untrapped::no_longer)
    ++traits.added_filters;  // Another thread was quicker.
}

Task inject_closes_filter(Syscall& call) {
  co_await make_return(call);
  bool is_added = false;
  co_await inject_filter(call, call.stash(closes_filter), closes_filter.size(), is_added);
  Traits& traits = call.process.traits;
  if (is_added && std::exchange(traits.has_closes_filter, true)) ++traits.added_filters;
}

// A write after `wait` has returned a pipe's last reader must bring SIGPIPE. But that reader's node may have
// passed its end on, so we keep ours open until the view has settled. The report of a death must not wait for
// that, and so the program's writes do.
Task guard_pipes_in_doubt(Syscall& call) {
  Services& services = call.process.services();
  ask_for_pipes_in_doubt(services);
  // The answer may have overtaken the order to close our end.
  co_await call.await([&](auto done) { boost::asio::post(services.agent.loop(), std::move(done)); });
  const auto is_written = [&](const procfs::Inode& pipe) {
    return call.process.ends_held_of(pipe).contains(Direction::out);
  };
  const Traits& traits = call.process.traits;
  if (traits.has_own_filter || std::ranges::none_of(services.pipes_in_doubt, is_written)) co_return;
  co_await make_return(call);
  remove_shortcuts(call);
  if (traits.untrapped == Untrapped::all || traits.untrapped == Untrapped::direct)
    co_await inject_second_filter(call);
}

// A write that has waited is made again, by when our end is closed if it is to be.
Task write_while_in_doubt(Syscall& call) {
  Services& services = call.process.services();
  const auto file = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  const auto is_in_doubt = [&] { return file && services.pipes_in_doubt.contains(*file); };
  if (!is_in_doubt()) co_return ask_for_pipes_in_doubt(services);
  if (call.was_asked()) {
    call.thread.wants_trap = true;
    co_return call.restart();
  }
  for (ask_for_pipes_in_doubt(services); is_in_doubt(); ask_for_pipes_in_doubt(services)) {
    if (call.was_interrupted()) break;
    call.doze();
    call.process.wake_within(doubt_interval);
    co_await call.changed();
  }
  call.restart();
}

Task guard_direct(Syscall& call) {
  if (call.process.traits.untrapped != Untrapped::direct) co_return;
  const bool is_dup = call.number() == SYS_dup2 || call.number() == SYS_dup3;
  const bool closes = is_dup || call.number() == SYS_close || call.number() == SYS_close_range;
  if (closes && call.int_arg(is_dup ? 1 : 0) > STDOUT_FILENO)
    co_return;  // It was closes_filter that trapped it.
  const bool stays_open = call.number() == SYS_dup2 || (call.number() == SYS_dup3 && call.int_arg(2) == 0);
  if (stays_open && call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(0)) == nullptr)
    co_return;
  co_await trap_all_transfers(call);
}

// The program's filter might forbid what a shortcut does, or our second filter.
Task add_own_filter(Syscall& call) {
  call.process.traits.has_own_filter = true;
  forget_own_id(call);
  remove_shortcuts(call);
  co_await guard_direct(call);
}

}  // namespace vproc::native::calls
