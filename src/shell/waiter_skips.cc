// A Waiter's part in `vp skip`, `vp requeue` and `vp resume --redo`.
#include "frames/redos.h"
#include "shell/command_digest.h"
#include "shell/run/process.h"
#include "shell/waiter.h"

namespace vproc::shell {

// An attempt's parent has the order already.
bool Waiter::take_order(const NeedOrder& order) {
  if (wish_.is_attempt) {
    self_->exit(Status::evicted());
  } else if (order.kind == NeedOrder::Kind::skip && !wish_.skipped_as) {
    wish_.skipped_as = order.names;
    place_.leave();
    checks_ = {};
    mark_.reset();
    self_->wake();
  } else if (!wish_.skipped_as) {
    start_afresh();
  }
  return true;
}

// An earlier attempt of its job may have left it a checkpoint, or may be doing so now.
void Waiter::start_afresh() {
  if (self_->job().attempt < 2) return;
  wish_.is_to_clear = wish_.is_afresh = true;
  checks_ = {};
  self_->wake();
}

bool Waiter::has_cleared_checkpoint() {
  if (wish_.is_to_clear && wish_.deed && !checks_.remove_checkpoint(as_subject(), *wish_.deed)) return false;
  wish_.is_to_clear = false;
  return true;
}

bool Waiter::has_noted_redo() {
  const auto& note = services_.options.note_redo;
  if (!wish_.redone || wish_.has_noted_redo || wish_.is_attempt || !note) return true;
  const Redo own = frames::redo_of_need(wish_.labels.or_blank().name, "");
  const std::string_view layer = frames::layer_of(own);
  const auto is_of_layer = [layer](const Redo& redo) { return frames::layer_of(redo) == layer; };
  return wish_.has_noted_redo = std::ranges::none_of(self_->job().redos, is_of_layer) || note(*self_, layer);
}

// `need --each` has made them, but whoever mends a frame may remove its folder. If one cannot be made, the
// command says so.
bool Waiter::has_folders() {
  if (wish_.number == 1 || !wish_.labels.or_blank().frames) return true;
  const std::set<std::string> folders = frames::folders_of({.files = wish_.files, .labels = wish_.labels});
  const Settings& settings = *state_.settings;
  for (; wish_.folders_made < folders.size(); ++wish_.folders_made) {
    const std::string& folder = *std::next(folders.begin(), wish_.folders_made);
    if (folder_io_ == nullptr || !*folder_io_) {
      const bool is_whole = folder.starts_with('/');
      Io io = Io::stamp(
          local::ProvideFolder{is_whole ? folder : settings.folder.path + '/' + folder, settings.umask});
      folder_io_ = std::make_unique<Io>(is_whole ? std::move(io) : std::move(io).within(settings.folder));
    }
    if (!frames::poll_through_shortage(as_subject(), *folder_io_)) return false;
    folder_io_.reset();
  }
  return true;
}

// An attempt needs its mark only if it outlives its script.
bool Waiter::may_have_mark() const {
  return !self_->job().receipts.empty() && !wish_.labels.or_blank().name.empty();
}

// Two passes may have one name and one command. Their outputs tell them apart, or else their variables.
bool Waiter::knows_mark() {
  if (mark_) return true;
  const room::NeedLabels& labels = wish_.labels.or_blank();
  std::string command;
  Writer out(command);
  out(labels.name, state_.settings->folder.path);
  for (const Text& word : state_.arguments.list()) out(word.view());
  const std::optional<std::string> stem = checks_.stem_of_mark(
      as_subject(), frames::as_redone(frames::digest_of(command), wish_.redone.or_blank()));
  if (!stem) return false;
  Process process(state_, *self_, services_);
  const std::string variables =
      wish_.files.outputs.empty() ? digest_of_command(process, state_, /*is_own=*/false).present : "";
  std::string pass;
  Writer{pass}(wish_.files.outputs, labels.frames, variables);
  mark_ = *stem + '-' + frames::digest_of(pass);
  return true;
}

bool Waiter::is_wanted() {
  if (wish_.is_attempt || wish_.has_sought_mark || self_->job().attempt < 2 || !may_have_mark()) return true;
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
void Waiter::leave_orders_with_room() {
  if (!mark_ && !wish_.redone && !wish_.is_afresh) return;
  Tenancy tenancy = *Kernel::tenancy_of(*self_);
  if (mark_) tenancy.skip_mark = *mark_;
  tenancy.redone = wish_.redone;
  tenancy.is_afresh |= wish_.is_afresh;
  Kernel::set_tenancy(*self_, std::move(tenancy));
}

}  // namespace vproc::shell
