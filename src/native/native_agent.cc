#include "native/native_agent.h"

#include "native/process/services.h"

namespace vproc {

NativeAgent::NativeAgent(agent::Agent& agent, files::FileServer& files)
    : services_(std::make_unique<native::Services>(agent, files)) {}

NativeAgent::~NativeAgent() = default;

void NativeAgent::run_zygote(os::Fd agent) { native::Zygote::run(agent.get()); }

}  // namespace vproc
