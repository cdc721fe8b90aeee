#include "native/native_agent.h"

#include "native/process/process.h"
#include "native/process/services.h"

namespace vproc {

NativeAgent::NativeAgent(agent::Agent& agent, files::FileServer& files)
    : services_(std::make_unique<native::Services>(agent, files)) {}

NativeAgent::~NativeAgent() = default;

std::vector<pid_t> NativeAgent::real_threads() const {
  std::vector<pid_t> threads;
  for (const auto& [self, process] : services_->processes) {
    for (const auto& thread : process->threads()) threads.push_back(thread->tracee.tid());
  }
  return threads;
}

procview::Directory& NativeAgent::directory() { return services_->directory; }

void NativeAgent::run_zygote(os::Fd agent) { native::Zygote::run(agent.get()); }

}  // namespace vproc
