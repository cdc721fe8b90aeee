#include "files/used_mounts.h"

#include <fcntl.h>

#include <mutex>
#include <thread>

#include "os/flush.h"

namespace vproc::files {
namespace {

constexpr Duration shortage_pause = 100ms;

// Two ways to each, since a user may not read a mount's top, and a deeper folder may have been removed.
struct Ways {
  std::string first, latest;
};
std::mutex mutex;
std::map<std::uint64_t, Ways> used;  // By device.

OrErrno<void> flush_used_mounts() {
  std::unique_lock lock(mutex);
  const std::map<std::uint64_t, Ways> mounts = used;
  lock.unlock();
  for (const auto& [device, ways] : mounts) {
    OrErrno<os::Fd> folder = os::open_folder_on(device, ways.first);
    if (!folder) folder = os::open_folder_on(device, ways.latest);
    if (!folder && is_no_answer(folder.error())) return tl::unexpected(folder.error());
    if (!folder) continue;
    os::flush_file_system(*folder);
    os::await_server(*folder);
  }
  return {};
}

// A shortage of descriptors or threads is waited out.
void flush(agent::Agent& agent, FlushMounts request, Duration pause) {
  const auto work = [pause] {
    std::this_thread::sleep_for(pause);
    return flush_used_mounts();
  };
  agent.workers().run(std::hash<const void*>()(&used), work, [&agent, request](const OrErrno<void>& flushed) {
    if (!flushed) return flush(agent, request, shortage_pause);
    agent.channel().send(MountsFlushed{request.id});
  });
}

}  // namespace

void note_use_of_mount(std::uint64_t device, const std::string& folder) {
  const std::scoped_lock lock(mutex);
  Ways& ways = used[device];
  if (ways.first.empty()) ways.first = folder;
  ways.latest = folder;
}

void serve_flushes(agent::Agent& agent) {
  agent.channel().on<FlushMounts>([&agent](FlushMounts request) { flush(agent, request, 0s); });
}

MountFlushes::MountFlushes(agent::Agents& agents) : agents_(agents) {
  agents.on<MountsFlushed>(
      [this](const agent::AgentLink& link, MountsFlushed news) { finish(link, news.id); });
  agents.on_lost([this](const agent::AgentLink& link) {
    for (const auto& [id, pending] : std::map(pending_)) finish(link, id);
  });
}

bool MountFlushes::flush(JobId job, std::function<void()> done) {
  std::shared_ptr<agent::AgentLink> link = agents_.find(job);
  if (link == nullptr) return false;
  link->send(FlushMounts{++last_id_});
  pending_[last_id_] = {std::move(link), std::move(done)};
  return true;
}

void MountFlushes::finish(const agent::AgentLink& link, std::uint64_t id) {
  const auto found = pending_.find(id);
  if (found != pending_.end() && found->second.link.get() == &link) pending_.extract(found).mapped().done();
}

}  // namespace vproc::files
