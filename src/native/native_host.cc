#include "native/native_host.h"

#include "native/host/routing.h"
#include "native/host/stand_in.h"
#include "native/trace/job_clock.h"
#include "native/trace/write_tracker.h"

namespace vproc {

NativeHost::NativeHost(Node& node, Streams& streams, agent::Agents& agents, RealFiles& files,
                       StartShell start_shell, std::optional<ties::Places> places, bool may_copy_ahead)
    : services_(std::make_shared<stand_in::Services>(node, streams, agents, files, std::move(start_shell))) {
  services_->places = std::move(places);
  services_->may_copy_ahead = may_copy_ahead;
  stand_in::route_messages(*services_);
  node.kernel().hooks().wall_clock = [] { return std::chrono::system_clock::now().time_since_epoch(); };
  node.kernel().hooks().job_clock = native::our_clock;
  node.kernel().add_host(HostKind::native, *this);
}

NativeHost::~NativeHost() = default;

ProgramHooks& NativeHost::hooks() { return services_->hooks; }

void NativeHost::allow_cutting(std::vector<HostPort> servers) { services_->reconnects = std::move(servers); }

void NativeHost::name_cluster(std::string name) { services_->cluster = std::move(name); }

void NativeHost::note_new_job(JobId job) {
  if (services_->places) services_->unspread_jobs.add(job, services_->node.kernel());
}

bool NativeHost::can_copy_ahead() { return native::WriteTracker::is_supported(); }

OrErrno<std::unique_ptr<Pproc>> NativeHost::launch(Program program) {
  stand_in::Image image{.command = bridge::command_line(program.arguments)};
  image.origin = bridge::Launch::of(std::move(program), image.streams);
  return std::make_unique<stand_in::StandIn>(services_, std::move(image));
}

std::unique_ptr<Pproc> NativeHost::restore(Reader& image, NodeId from) {
  auto restored = stand_in::Image::restore(image, services_->streams, from);
  return restored ? std::make_unique<stand_in::StandIn>(services_, std::move(*restored)) : nullptr;
}

}  // namespace vproc
