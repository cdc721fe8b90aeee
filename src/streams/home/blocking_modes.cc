// The part of Homes that keeps O_NONBLOCK for all of a stream's holders. If the kernel has the stream, the
// flag is that of the kernel's description, which real programs at the home share and change unseen.
#include "streams/home/homes.h"

namespace vproc::streams {

void Homes::serve_mode(const std::shared_ptr<Home>& home, const RequestName& request, const Blocking& call) {
  exchange_mode(home, call, [this, request, &mode = home->account.is_nonblocking[call.side]] {
    reply(request.node, request.token, {.is_nonblocking = mode});
  });
}

// `done` is called when the account has the flag, unless the home has gone by then. A call on the kernel's
// description that is made after this one is answered after that.
void Homes::exchange_mode(const std::shared_ptr<Home>& home, const Blocking& call,
                          std::function<void()> done) {
  if (call.makes_nonblocking) home->account.is_nonblocking[call.side] = call.makes_nonblocking;
  std::shared_ptr<File> file = home->open ? home->open->file : nullptr;
  if (home->in_kernel) file = home->in_kernel->ends[call.side];
  if (file == nullptr) return done();
  file->call({.kind = FileCall::Kind::blocking, .data = encode(call.makes_nonblocking)},
             [weak = std::weak_ptr(home), side = call.side,
              done = std::move(done)](const OrErrno<std::string>& flag) {
               const auto still_open = weak.lock();
               if (still_open == nullptr) return;
               if (flag) still_open->account.is_nonblocking[side] = decode<bool>(*flag);
               done();
             });
}

}  // namespace vproc::streams
