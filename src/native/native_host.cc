#include "native/native_host.h"

#include "native/move/blueprint.h"

namespace vproc {

NativeHost::NativeHost(boost::asio::io_context& loop, Node& node, Streams& streams, RealFiles& files,
                       NativeOptions options)
    : services_(std::make_shared<native::Services>(loop, node, streams, files, std::move(options))) {
  node.kernel().add_host(HostKind::native, *this);
}

NativeHost::~NativeHost() = default;

void NativeHost::renew_lease(Duration deadline) { services_->renew_lease(deadline); }

OrErrno<std::unique_ptr<Pproc>> NativeHost::launch(Program program) {
  auto blueprint = std::make_unique<native::Blueprint>();
  blueprint->traits.command = native::command_line(program.arguments);
  blueprint->descriptors = native::describe(program.descriptors, blueprint->streams);
  blueprint->setting = {.path = std::move(program.path),
                        .arguments = std::move(program.arguments),
                        .environment = std::move(program.environment),
                        .directory = std::move(program.directory),
                        .umask = program.umask,
                        .limits = std::move(program.limits),
                        .niceness = program.niceness};
  return std::make_unique<native::Process>(services_, std::move(blueprint));
}

std::unique_ptr<Pproc> NativeHost::restore(Reader& image, NodeId from) {
  auto blueprint = native::Blueprint::restore(image, services_->streams, from);
  return blueprint ? std::make_unique<native::Process>(services_, std::move(blueprint)) : nullptr;
}

}  // namespace vproc
