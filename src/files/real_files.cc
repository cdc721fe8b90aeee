#include "files/real_files.h"

#include <sys/stat.h>

#include <csignal>

#include "files/real_file.h"

namespace vproc {

using namespace files;

namespace {

// Stands for an Anchor in an agent. It does not keep the agent from ending when that is idle.
struct AgentsAnchor {
  explicit AgentsAnchor(std::uint64_t its_number) : number(its_number) {}
  AgentsAnchor(const AgentsAnchor&) = delete;
  ~AgentsAnchor() {
    if (const auto holder = link.lock()) holder->send(Release{number});
  }

  std::uint64_t number;
  std::weak_ptr<agent::AgentLink> link;
};

}  // namespace

RealFiles::RealFiles(boost::asio::io_context& loop, agent::Deliver deliver, agent::Agents& agents)
    : loop_(loop),
      deliver_(std::move(deliver)),
      agents_(&agents),
      calls_(std::make_shared<AgentCalls>(agents)),
      shelf_(std::make_shared<Shelf>(loop, deliver_, agents, calls_)) {}

RealFiles::RealFiles(boost::asio::io_context& loop, agent::Deliver deliver)
    : loop_(loop), deliver_(std::move(deliver)) {
  umask(0);
  signal(SIGPIPE, SIG_IGN);
  signal(SIGXFSZ, SIG_IGN);
}

std::shared_ptr<File> RealFiles::adopt(int fd) {
  return std::make_shared<DirectFile>(loop_, deliver_, std::make_shared<Descriptor>(fd));
}

std::shared_ptr<File> RealFiles::adopt(agent::AgentLink& link, AdoptedFile file) {
  if (agents_ == nullptr) return adopt(file.fd);
  return shelf_->adopt(link.shared_from_this(), file);
}

void RealFiles::open(const Job& job, std::string path, int flags, std::uint32_t mode,
                     FileCallback<std::shared_ptr<File>> done) {
  const Open open{std::move(path), flags, mode};
  if (agents_ == nullptr) {
    auto opened = perform_from(take_anchor(), [&] { return open.perform(); });
    if (!opened) return done(tl::unexpected(opened.error()));
    return done(std::make_shared<DirectFile>(loop_, deliver_, std::move(*opened)));
  }
  const WorkingFolder* folder = std::exchange(folder_, nullptr);
  const auto link = agents_->of(job);
  if (!link) return done(tl::unexpected(link.error()));
  shelf_->open(*link, {.open = open, .start = start_of(folder, *link)}, std::move(done));
}

void RealFiles::ask(const Job& job, PathOperation operation, FileCallback<std::string> done) {
  if (agents_ == nullptr) return done(perform_from(take_anchor(), [&] { return perform(operation); }));
  const WorkingFolder* folder = std::exchange(folder_, nullptr);
  const std::string path(path_of(operation));
  const bool locates_folder = folder != nullptr && path.empty();  // A new agent would not be holding it.
  if (locates_folder && agents_->find(job.id) == nullptr) return done(tl::unexpected(ENOENT));
  const auto link = agents_->of(job);
  if (!link) return done(tl::unexpected(link.error()));
  calls_->ask(*link, PathRequest{.operation = std::move(operation), .start = start_of(folder, *link)}, path,
              std::move(done));
}

// Room may be held meanwhile. A folder that cannot be reached is a finding, and no failure.
void RealFiles::find_footing(const Job& job, const likeness::Question& question,
                             FileCallback<likeness::Footing> done) {
  const auto agent = agents_->of(job, agent::Purpose::frames);
  const auto on_found = [done = std::move(done)](const OrErrno<likeness::Footing>& footing) {
    done(footing || is_no_answer(footing.error()) ? footing : likeness::Footing{});
  };
  if (question.is_about_file())
    return ask(job, FindFooting{question.file.path, question}, decoding<likeness::Footing>(on_found));
  within(question.folder, [&] {
    ask(job, FindFooting{question.folder.path, question}, decoding<likeness::Footing>(on_found));
  });
}

void RealFiles::take_stock(const Job& job, const likeness::Stocktaking& order,
                           FileCallback<std::vector<likeness::Line>> done) {
  const auto agent = agents_->of(job, agent::Purpose::frames);
  ask(job, TakeStock{order}, decoding<std::vector<likeness::Line>>(std::move(done)));
}

void RealFiles::within(const WorkingFolder& folder, const std::function<void()>& make_call) {
  folder_ = &folder;
  make_call();
  folder_ = nullptr;
}

Anchor* RealFiles::take_anchor() {
  const WorkingFolder* folder = std::exchange(folder_, nullptr);
  if (folder == nullptr) return nullptr;
  std::shared_ptr<void>& kept = folder->grip.shared->kept;
  if (kept == nullptr)
    kept = std::make_shared<Anchor>(WorkingFolder{folder->path, folder->logical_path, folder->identity});
  return static_cast<Anchor*>(kept.get());
}

std::optional<Start> RealFiles::start_of(const WorkingFolder* folder, const AgentCalls::Link& link) {
  if (folder == nullptr) return std::nullopt;
  std::shared_ptr<void>& kept = folder->grip.shared->kept;
  if (kept == nullptr) kept = std::make_shared<AgentsAnchor>(next_grip_++);
  auto& anchor = *static_cast<AgentsAnchor*>(kept.get());
  anchor.link = link;
  return Start{anchor.number, *folder};
}

std::shared_ptr<void> RealFiles::keep_open(const Job& job) {
  return agents_ != nullptr ? agents_->of(job).value_or(nullptr) : nullptr;
}

std::shared_ptr<void> RealFiles::abandonable(const std::function<void()>& make_call) {
  const CallId id = calls_ ? calls_->next_id() : 0;
  make_call();
  if (calls_ == nullptr || calls_->next_id() != id + 1) return nullptr;
  return {nullptr, [id, weak = std::weak_ptr(calls_)](const void*) {
            if (const auto calls = weak.lock()) calls->abandon(id);
          }};
}

std::vector<FileWait> RealFiles::waits_longer_than(Duration time) const {
  return calls_ ? calls_->waits_longer_than(time) : std::vector<FileWait>();
}

}  // namespace vproc
