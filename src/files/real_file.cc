#include "files/real_file.h"

namespace vproc::files {

void DirectFile::ask(FileOperation operation, FileCallback<std::string> done) {
  done(perform(operation, *descriptor_));
}

void DirectFile::watch(Direction direction, std::function<void()> ready) {
  watches_[static_cast<int>(direction)] =
      files::watch(loop_, *descriptor_, direction, [this, ready = std::move(ready)] { deliver_(ready); });
}

AgentFile::AgentFile(std::weak_ptr<AgentCalls> calls, AgentCalls::Link link, AdoptedFile file,
                     std::string path, std::shared_ptr<void> counted)
    : calls_(std::move(calls)),
      link_(std::move(link)),
      file_(file),
      path_(std::move(path)),
      counted_(std::move(counted)) {}

// The call keeps the agent alive, and the file counted, until the close is over.
AgentFile::~AgentFile() {
  const auto calls = calls_.lock();
  if (calls == nullptr) return;
  for (const CallId watch : watches_) calls->forget(watch);
  calls->ask(link_, CloseRequest{.fd = file_.fd}, {},
             [counted = counted_, done = once_closed_](const OrErrno<std::string>&) {
               if (done) done();
             });
}

void AgentFile::ask(FileOperation operation, FileCallback<std::string> done) {
  const auto calls = calls_.lock();
  if (calls == nullptr) return done(tl::unexpected(agent_lost));
  calls->ask(link_, FileRequest{.fd = file_.fd, .operation = std::move(operation)}, path_, std::move(done));
}

void AgentFile::watch(Direction direction, std::function<void()> ready) {
  const auto calls = calls_.lock();
  if (calls == nullptr) return;
  CallId& watch = watches_[static_cast<int>(direction)];
  calls->forget(watch);
  watch = calls->next_id();
  calls->ask(link_, WatchRequest{.fd = file_.fd, .direction = direction}, {},
             [ready = std::move(ready)](const OrErrno<std::string>&) { ready(); });
}

}  // namespace vproc::files
