// For the part of a trapped call that a file server may hold up.
#pragma once

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {

// Does `work` on another thread, behind the earlier work on that path. It may outlast the call. If there is
// no thread for it, `result` becomes empty.
template <class Work, class T>
Task on_worker(Syscall& call, std::string path, Work work, T& result) {
  const auto slot = std::make_shared<T>();
  const auto fill = [work, slot] {
    *slot = work();
    return OrErrno<bool>(true);
  };
  const auto start = [&](const std::function<void()>& done) {
    call.process.services().agent.workers().run(std::hash<std::string>{}(path), fill,
                                                [done](const OrErrno<bool>&) { done(); });
  };
  co_await call.await(start);
  result = std::move(*slot);
}

}  // namespace vproc::native::calls
