// A Waiter's part in `vp skip`.
#include "frames/redos.h"
#include "shell/waiter.h"

namespace vproc::shell {

// An attempt's parent has the order already. A need that has none, and is queued, is as good as requeued.
bool Waiter::take_order(const NeedOrder& order) {
  if (wish_.is_attempt) {
    self_->exit(Status::evicted());
  } else if (order.kind == NeedOrder::Kind::skip && !wish_.skipped_as) {
    wish_.skipped_as = order.names;
    place_.leave();
    checks_ = {};
    mark_.reset();
    self_->wake();
  } else {
    disown_survivors_work();
  }
  return true;
}

// For a requeue. The survivor is being ended, and has the same checkpoint.
void Waiter::disown_survivors_work() {
  if (wish_.awaits_survivor && wish_.deed) wish_.deed->never_resumes = true;
}

bool Waiter::may_have_mark() const {
  return !wish_.is_attempt && !self_->job().receipts.empty() && !wish_.labels.or_blank().name.empty();
}

bool Waiter::knows_mark() {
  if (mark_) return true;
  const std::string& name = wish_.labels.or_blank().name;
  std::string command;
  Writer out(command);
  out(name, state_.settings->folder.path);
  for (const Text& word : state_.arguments.list()) out(word.view());
  mark_ =
      checks_.path_of_mark(as_subject(), frames::as_redone(frames::digest_of(command), self_->job(), name));
  return static_cast<bool>(mark_);
}

bool Waiter::is_wanted() {
  if (wish_.has_sought_mark || self_->job().attempt < 2 || !may_have_mark()) return true;
  if (!knows_mark()) return false;
  const auto names = checks_.read_mark(as_subject(), *mark_);
  if (!names) return false;
  if (*names) end_as_skipped(**names);
  mark_.reset();  // Its inputs may change while it is queued.
  return wish_.has_sought_mark = !*names;
}

// Invariant: nobody sees it skipped before the mark is on disk.
void Waiter::skip() {
  if (may_have_mark() && (!knows_mark() || !checks_.write_mark(as_subject(), *mark_, *wish_.skipped_as)))
    return;
  end_as_skipped(*wish_.skipped_as);
}

void Waiter::end_as_skipped(std::string_view names) {
  if (queued_need()) wish_.record = record();
  if (wish_.record) wish_.record->is_skipped = true;
  give_up(Status::exited(0));
  self_->add_notice(notice_of_skip(names));
  self_->exit(Status::exited(0));
}

// For a need whose command is about to take its place.
void Waiter::leave_mark_with_room() {
  if (!mark_) return;
  Tenancy tenancy = *Kernel::tenancy_of(*self_);
  tenancy.skip_mark = *mark_;
  Kernel::set_tenancy(*self_, std::move(tenancy));
}

}  // namespace vproc::shell
