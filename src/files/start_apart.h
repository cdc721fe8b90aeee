// For a call that a file server may hold up, in a client that must go on relaying signals.
#pragma once

#include <csignal>
#include <future>
#include <system_error>
#include <thread>

namespace vproc::files {

// Does the work in a thread that takes no signals, and that nobody need wait for. If there is no thread to be
// had, the work is done at once.
template <class Work>
auto start_apart(Work work) {
  const auto task = std::make_shared<std::packaged_task<std::invoke_result_t<Work>()>>(std::move(work));
  auto result = task->get_future();
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  try {
    std::thread([task] { (*task)(); }).detach();
  } catch (const std::system_error&) {
    (*task)();
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return result;
}

}  // namespace vproc::files
