#include "files/shelvable_file.h"

#include <sys/stat.h>

namespace vproc::files {

ShelvableFile::ShelvableFile(Shelf& shelf, Job job, std::shared_ptr<AgentFile> file)
    : shelf_(shelf.weak_from_this()), job_(std::move(job)) {
  hold(std::move(file));
}

ShelvableFile::~ShelvableFile() {
  if (const auto* open = std::get_if<InAgent>(&state_)) {
    open->file->once_closed(std::move(once_closed_));
    leave_agent();
  } else if (once_closed_) {
    once_closed_();
  }
}

// A file that can keep its reader waiting is the kernel's, and has no bookmark.
void ShelvableFile::watch(Direction direction, std::function<void()> ready) {
  if (const auto* open = std::get_if<InAgent>(&state_)) open->file->watch(direction, std::move(ready));
}

std::uint32_t ShelvableFile::type() const { return S_IFREG; }

int ShelvableFile::kernel_descriptor() const {
  const auto* open = std::get_if<InAgent>(&state_);
  return open != nullptr ? open->file->kernel_descriptor() : -1;
}

bool ShelvableFile::prepare_for_program() {
  if (std::holds_alternative<Shelved>(state_)) reopen();
  if (auto* open = std::get_if<InAgent>(&state_)) {
    open->is_lent = true;
    note_use();
  }
  return !std::holds_alternative<Reopening>(state_);
}

void ShelvableFile::ask(FileOperation operation, FileCallback<std::string> done) {
  if (const auto* open = std::get_if<InAgent>(&state_)) {
    note_use();
    return open->file->ask(std::move(operation), std::move(done));
  }
  // Every file is located for its new deputy when a node fails, which must not open them all.
  const auto* shelved = std::get_if<Shelved>(&state_);
  if (shelved != nullptr && std::holds_alternative<Locate>(operation))
    return done(encode(shelved->bookmark.place));
  if (shelved != nullptr) reopen();
  auto* reopening = std::get_if<Reopening>(&state_);
  if (reopening == nullptr) return done(tl::unexpected(EIO));
  reopening->calls.push_back({std::move(operation), std::move(done)});
}

void ShelvableFile::hold(std::shared_ptr<AgentFile> file) {
  state_ = InAgent{std::move(file)};
  if (const auto shelf = shelf_.lock()) shelf->open_by_job_[job_.id].insert(this);
  note_use();
}

void ShelvableFile::note_use() {
  auto& open = std::get<InAgent>(state_);
  ++uses_;
  open.shelving = InAgent::Shelving::untried;
  set_idle(!open.is_lent);
}

void ShelvableFile::set_idle(bool is_idle) {
  const auto shelf = shelf_.lock();
  if (shelf == nullptr) return;
  std::list<ShelvableFile*>& idle = shelf->accounts_[job_.uid].idle;
  if (idle_) idle.erase(*std::exchange(idle_, std::nullopt));
  if (is_idle) idle_ = idle.insert(idle.end(), this);
}

void ShelvableFile::leave_agent() {
  set_idle(false);
  const auto shelf = shelf_.lock();
  if (shelf == nullptr) return;
  const auto files = shelf->open_by_job_.find(job_.id);
  files->second.erase(this);
  if (files->second.empty()) shelf->open_by_job_.erase(files);
}

bool ShelvableFile::may_be_shelved() const {
  const auto& open = std::get<InAgent>(state_);
  const auto shelf = shelf_.lock();
  if (shelf == nullptr || is_locked_ || open.shelving == InAgent::Shelving::refused) return false;
  return !open.is_lent || !shelf->agents_.permits().is_granted(job_.id);
}

void ShelvableFile::shelve() {
  set_idle(false);
  auto& open = std::get<InAgent>(state_);
  if (!may_be_shelved() || open.shelving == InAgent::Shelving::under_way) return;
  open.shelving = InAgent::Shelving::under_way;
  const auto on_marked =
      [this, weak = weak_from_this(), uses = uses_,
       counted = shelf_.lock()->count(job_.uid, &Shelf::Account::shelving)](OrErrno<Bookmark> bookmark) {
        if (weak.expired() || uses != uses_) return;
        auto& unused = std::get<InAgent>(state_);
        unused.shelving = bookmark ? InAgent::Shelving::untried : InAgent::Shelving::refused;
        if (!may_be_shelved()) return;
        unused.file->once_closed([counted] {});
        leave_agent();
        state_ = Shelved{std::move(*bookmark), shelf_.lock()->count(job_.uid, &Shelf::Account::shelved)};
      };
  open.file->ask(MakeBookmark{}, decoding<Bookmark>(on_marked));
}

// The callbacks keep this object, since the calls that wait must be made even if it is closed meanwhile.
void ShelvableFile::reopen() {
  const auto shelf = shelf_.lock();
  if (shelf == nullptr) return;
  const auto before = std::get<Shelved>(std::exchange(state_, Reopening{}));
  const auto on_opened = [self = shared_from_this(),
                          before](const OrErrno<std::shared_ptr<AgentFile>>& file) {
    if (!file) return self->end_reopening(file, before);
    const auto on_checked = [=](const OrErrno<void>& checked) {
      self->end_reopening(checked.map([&] { return *file; }), before);
    };
    (*file)->ask(GoToBookmark{before.bookmark}, decoding<void>(on_checked));
  };
  const auto link = shelf->agents_.of(job_, agent::Purpose::frames);
  if (!link) return on_opened(tl::unexpected(link.error()));
  const FilePlace& place = before.bookmark.place;
  shelf->open_descriptor(*link, {.open = {place.path, place.flags}}, on_opened);
}

void ShelvableFile::end_reopening(const OrErrno<std::shared_ptr<AgentFile>>& file, const Shelved& before) {
  std::vector<Call> calls = std::get<Reopening>(std::exchange(state_, Lost{})).calls;
  if (file) {
    hold(*file);
  } else if (const auto shelf = shelf_.lock()) {
    shelf->hooks.lost(job_.id, before.bookmark.place.path);
  }
  for (Call& call : calls) ask(std::move(call.operation), std::move(call.done));
}

}  // namespace vproc::files
