// Linux's own asynchronous I/O, where it names a proxy. The kernel would use the proxy's pipe, which knows no
// offsets. So a request on a far file is carried out at once, at the file's home. Only the kernel can report
// its completion, and so it is then given a request in the same place that writes as much to /dev/null.
#include <absl/cleanup/cleanup.h>
#include <linux/aio_abi.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr long most_requests = 1 << 16;  // Of one call, which may take fewer than it is given.

struct Request {
  Address entry = 0, at = 0;  // Of the pointer to it in the call's list, and of itself.
  iocb given{};
  std::shared_ptr<Proxy> proxy;
  long count = 0;

  bool is_on_file() const { return proxy != nullptr && RemoteStreams::type_of(proxy->stream()) == S_IFREG; }
  bool is_among(std::uint16_t one, std::uint16_t other) const {
    return given.aio_lio_opcode == one || given.aio_lio_opcode == other;
  }
  bool reads() const { return is_among(IOCB_CMD_PREAD, IOCB_CMD_PREADV); }
  bool writes() const { return is_among(IOCB_CMD_PWRITE, IOCB_CMD_PWRITEV); }
  // What is written to any other proxy is sent on, as strays.
  bool is_kernels() const { return proxy == nullptr || (!is_on_file() && !reads()); }
};

Request request_at(const Syscall& call, long index) {
  Request request{.entry = call.arg(2) + index * sizeof(Address)};
  request.at = call.tracee.load<Address>(request.entry).value_or(0);
  const std::optional<iocb> given = call.tracee.load<iocb>(request.at);
  if (!given) return request;
  request.given = *given;
  request.proxy =
      call.process.services().proxies.behind(call.tracee.tid(), static_cast<int>(given->aio_fildes));
  return request;
}

// Answers the call as the request is to be answered.
Task carry_out(Syscall& call, Request request) {
  const iocb& given = request.given;
  const bool syncs = request.is_among(IOCB_CMD_FSYNC, IOCB_CMD_FDSYNC);
  if (!request.is_on_file() || (given.aio_rw_flags & RWF_APPEND) != 0 || call.process.traits.has_own_filter)
    co_return call.refuse(EINVAL, "cannot make that request of io_submit on a stream of the cluster");
  if (given.aio_offset < 0 || !(request.reads() || request.writes() || syncs)) co_return call.fail(EINVAL);
  const Stream file = request.proxy->stream();
  Registers plain = call.entry;
  plain.set_call(request.is_among(IOCB_CMD_PREADV, IOCB_CMD_PWRITEV) ? SYS_preadv : SYS_pread64);
  plain.set_arg(1, given.aio_buf);
  plain.set_arg(2, given.aio_nbytes);
  plain.set_arg(3, given.aio_offset);
  call.answer(0);
  if (request.reads()) co_await read_file_at(call, file, plain);
  if (request.writes()) co_await write_file_at(call, file, plain);
  const bool must_last = request.writes() && (given.aio_rw_flags & (RWF_SYNC | RWF_DSYNC)) != 0;
  if (call.result() < 0 || !(syncs || must_last)) co_return;
  const FileCall sync{FileCall::Kind::sync};
  IoResult result;
  co_await on_file(call, file, sync, result);
  if (result.error != 0) call.answer(result.error == EINTR ? restart_always : -result.error);
}

// /dev/null looks at no buffer.
Task report(Syscall& call, Request request, long null, long& result) {
  iocb stand_in = request.given;
  stand_in.aio_lio_opcode = IOCB_CMD_PWRITE;
  stand_in.aio_fildes = static_cast<std::uint32_t>(null);
  stand_in.aio_nbytes = request.count;
  stand_in.aio_rw_flags = 0;
  call.tracee.store(request.at, stand_in);
  auto submit = RemoteCall::to(SYS_io_submit, call.arg(0), 1, request.entry);
  co_await call.inject(submit);
  result = submit.result;
  call.tracee.store(request.at, request.given);
}

}  // namespace

// The call takes the requests for the kernel, or those for us, that come first.
Task io_submit(Syscall& call) {
  const long total = std::min(static_cast<long>(call.arg(1)), most_requests);
  long for_kernel = 0;
  while (for_kernel < total && request_at(call, for_kernel).is_kernels()) ++for_kernel;
  if (for_kernel == total || total < 0) co_return;
  if (for_kernel > 0) {
    call.rewritten.set_arg(1, for_kernel);
    co_return co_await call.run();
  }
  call.may_set_aside = false;
  std::vector<Request> done;
  while (std::ssize(done) < total) {
    Request request = request_at(call, std::ssize(done));
    if (request.is_kernels()) break;
    co_await carry_out(call, request);
    if (call.result() < 0) break;
    request.count = call.result();
    done.push_back(std::move(request));
  }
  if (done.empty()) co_return;
  call.doze();  // Another call can be made only once this one has returned.
  if (call.is_running()) call.tracee.interrupt();
  while (call.is_running()) co_await call.changed();
  // No other thread may collect an event, and look at its request, before that has been put back.
  ++call.process.solitary_calls;
  const absl::Cleanup is_over = [&process = call.process] {
    --process.solitary_calls;
    process.wake_within(0ms);
  };
  for (const auto& thread : call.process.threads()) {
    if (thread.get() != &call.thread) thread->hold();
  }
  auto open_null =
      RemoteCall::to(SYS_openat, AT_FDCWD, call.stash(std::to_array("/dev/null")), O_WRONLY | O_CLOEXEC);
  co_await call.inject(open_null);
  if (open_null.result < 0) co_return call.answer(open_null.result);
  long reported = 0, result = 0;
  for (const Request& request : done) {
    co_await report(call, request, open_null.result, result);
    if (result != 1) break;
    ++reported;
  }
  auto close_null = RemoteCall::to(SYS_close, open_null.result);
  co_await call.inject(close_null);
  call.answer(reported > 0 ? reported : result);
}

}  // namespace vproc::native::calls
