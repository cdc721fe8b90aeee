#include "daemon/agent_main.h"

#include <unistd.h>

#include "agent/agent.h"
#include "files/digests.h"
#include "files/file_server.h"
#include "files/stall_watch.h"
#include "files/used_mounts.h"
#include "native/native_agent.h"
#include "native/process/will.h"
#include "os/coverage.h"
#include "procview/job_proc.h"
#include "spawner/spawner.h"

namespace vproc {
namespace {

void run_agent(Job job, os::Fd daemon, os::Fd spawner, os::SharedWords users) {
  boost::asio::io_context loop(1);
  agent::Agent self(loop, std::move(job), std::move(daemon),
                    {.spawner = std::move(spawner), .on_end = [] { _exit(0); }});
  files::share_digests(users.first(users.size() / 8));
  files::FileServer files(self, users.subspan(users.size() / 8));
  files::serve_flushes(self);
  NativeAgent programs(self, files);
  procview::JobProc proc(self, programs.directory());
  files::StallWatch stalls(self, files, [&programs] { return programs.real_threads(); });
  os::keep_saving_coverage(loop);
  loop.run();
}

}  // namespace

void run_spawner(char* title) {
  spawner::run(title, {.agent = run_agent,
                       .helper = NativeAgent::run_zygote,
                       .take_will = native::keep_will_in,
                       .executor = native::execute_will});
}

}  // namespace vproc
