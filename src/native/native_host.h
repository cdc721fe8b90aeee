// Hosts unmodified x86-64 Linux programs as vprocs, under ptrace and seccomp. docs/native.md says what works.
// Until the first program runs it holds no process, thread or descriptor.
#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>

#include "files/real_files.h"
#include "node/node.h"
#include "streams/launcher.h"
#include "streams/streams.h"

namespace vproc {
namespace native {
struct Services;
}

struct NativeOptions {
  // For a daemon: programs are niced, leave its terminal, and freeze when its lease lapses. Otherwise they
  // stay in this process's group, whose other children must not need waiting for.
  bool fenced = false;
  // Makes the managed shell that takes the place of a program which has executed vsh.
  std::function<std::unique_ptr<Pproc>(Program)> start_shell;
};

// One for each incarnation, and one at a time in a process, since it takes over SIGCHLD. It adds itself to
// the node's kernel. The loop must outlive the node, and give it a turn after each handler.
class NativeHost final : public Host, public Launcher {
 public:
  NativeHost(boost::asio::io_context& loop, Node& node, Streams& streams, RealFiles& files,
             NativeOptions options);
  ~NativeHost() override;

  // Call at each renewal. Programs freeze once CLOCK_BOOTTIME reads `deadline`, even if the daemon is
  // stopped.
  void renew_lease(Duration deadline);

  OrErrno<std::unique_ptr<Pproc>> launch(Program program) override;
  std::unique_ptr<Pproc> restore(Reader& image, NodeId from) override;

 private:
  std::shared_ptr<native::Services> services_;
};

}  // namespace vproc
