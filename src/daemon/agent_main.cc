#include "daemon/agent_main.h"

#include <unistd.h>

#include "agent/agent.h"
#include "spawner/spawner.h"

namespace vproc {
namespace {

void run_agent(Job job, os::Fd daemon, os::Fd spawner) {
  boost::asio::io_context loop(1);
  agent::Agent self(loop, std::move(job), std::move(daemon), std::move(spawner), [] { _exit(0); });
  loop.run();
}

void run_helper(os::Fd /*agent*/) {}

}  // namespace

void run_spawner(char* title) { spawner::run(title, {.agent = run_agent, .helper = run_helper}); }

}  // namespace vproc
