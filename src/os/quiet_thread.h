// A detached thread with every signal blocked, since signals are for the event loop's thread.
#pragma once

#include <csignal>
#include <system_error>
#include <thread>
#include <utility>

namespace vproc::os {

// False if there is no thread to be had.
template <class Work>
bool start_quiet_thread(Work work) {
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  bool has_started = true;
  try {
    std::thread(std::move(work)).detach();
  } catch (const std::system_error&) {
    has_started = false;
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return has_started;
}

}  // namespace vproc::os
