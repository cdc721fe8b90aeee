#include "frames/kept_notes.h"

#include <fmt/core.h>

#include "room/stored_hold.h"

namespace vproc::stored {

template <>
inline constexpr auto fields<frames::KeptNote> = [] {
  using S = frames::KeptNote;
  return std::tuple{Field{1, &S::jobs_attempt},
                    Field{2, &S::need},
                    Field{3, &S::command},
                    Field{4, &S::hold},
                    Field{5, &S::node},
                    Field{6, &S::machine},
                    Field{7, &S::began},
                    Field{8, &S::inputs},
                    Field{9, &S::folder},
                    Field{10, &S::outputs},
                    Field{11, &S::outputs_before},
                    Field{12, &S::tmpdir}};
}();

}  // namespace vproc::stored

namespace vproc::frames {
namespace {

constexpr std::size_t longest_machine_name = 255;

// A name ends at its first null byte.
std::string path_of_note(const KeptNotes::Subject& need) {
  std::string names = need.folder.path;
  for (const std::string& output : need.files.outputs) names.append(1, '\0').append(output);
  return KeptNote::folder_of(need.self.job()) + '/' + digest_of(names);
}

}  // namespace

// Its user could have written anything there.
std::optional<KeptNote> KeptNote::parse(std::string_view bytes) {
  std::optional<KeptNote> note = bytes.size() < longest ? stored::read<KeptNote>(bytes) : std::nullopt;
  const bool is_sound = note && is_valid(note->node) && note->machine.size() <= longest_machine_name &&
                        note->began >= 0ms && note->outputs.size() == note->outputs_before.size();
  return is_sound ? note : std::nullopt;
}

std::string KeptNote::bytes() const { return stored::write(*this); }

std::string KeptNote::record_of_outputs(std::string_view notes_path) const {
  return fmt::format("{}.{}.{}.{}", notes_path, jobs_attempt, hold.view, hold.serial);
}

template <class Make>
std::optional<IoResult> KeptNotes::perform(const Subject& need, Make make) {
  if (!io_) io_ = make();
  return poll_through_shortage(need, io_);
}

std::optional<std::string> KeptNotes::find_objection(const Subject& need, const Deed& deed, bool is_kept) {
  const bool is_same =
      note_.command == deed.digest || (!deed.earlier_digest.empty() && note_.command == deed.earlier_digest);
  if (!is_kept || !deed.may_be_skipped || !is_same) return "its need or its environment is not the same";
  if (step_ == Step::tmpdir && !note_.tmpdir.empty()) {
    const auto mark =
        perform(need, [&] { return Io::stat(note_.tmpdir + std::string(mark_of_kept_frames), false, {}); });
    if (!mark) return std::nullopt;
    if (mark->error != 0) return "its TMPDIR has been removed";
  }
  step_ = std::max(step_, Step::outputs);
  if (need.self.job().may_overlap || note_.need == need.self.pid()) return "";
  if (step_ == Step::outputs) {
    const auto stamps = perform(need, [&] { return Io::stamp(note_.look_at_outputs()); });
    if (!stamps) return std::nullopt;
    outputs_ = digest_of(stamps->data);
    step_ = Step::record;
  }
  const auto record =
      perform(need, [&] { return Io::load(note_.record_of_outputs(path_of_note(need)), outputs_.size()); });
  if (!record) return std::nullopt;
  return record->data == outputs_ ? "" : "a file of its -o has changed since it froze";
}

std::optional<KeptNotes::Earlier> KeptNotes::take_over(const Subject& need, const Deed& deed, bool is_kept) {
  const std::uint32_t jobs_attempt = need.self.job().attempt;
  if (step_ == Step::read) {
    const auto text = perform(need, [&] { return Io::load(path_of_note(need), KeptNote::longest); });
    if (!text) return std::nullopt;
    std::optional<KeptNote> note = KeptNote::parse(text->data);
    // It may be this need's own, which has moved since.
    if (!note || (note->jobs_attempt >= jobs_attempt && note->need != need.self.pid())) return Earlier{};
    note_ = std::move(*note);
    step_ = Step::tmpdir;
  }
  if (step_ < Step::unlink) {
    std::optional<std::string> objection = find_objection(need, deed, is_kept);
    if (!objection) return std::nullopt;
    step_ = objection->empty() ? Step::unlink : Step::read;
    if (!objection->empty()) return Earlier{std::move(note_), std::move(*objection)};
    if (note_.need == need.self.pid()) return Earlier{std::move(note_)};
    note_.jobs_attempt = jobs_attempt;
    note_.need = need.self.pid();
  }
  if (!write(need, note_)) return std::nullopt;
  return Earlier{std::move(note_)};
}

// A note that is torn was never confirmed, so it names no frame that has begun.
bool KeptNotes::write(const Subject& need, const KeptNote& note) {
  if (step_ <= Step::unlink && !remove(need)) return false;
  step_ = std::max(step_, Step::mark);
  if (step_ == Step::mark && !note.tmpdir.empty() && note.tmpdir == need.self.job().tmpdir) {
    const auto make = [&] {
      return Io::stamp(local::MakeReceipt{note.tmpdir + std::string(mark_of_kept_frames)});
    };
    if (!perform(need, make)) return false;
  }
  step_ = Step::write;
  const auto made = perform(need, [&] {
    return Io::stamp(local::MakeReceipt{path_of_note(need), note.bytes()});
  });
  if (!made) return false;
  if (made->error != 0) {
    need.self.add_notice(
        {.text = "a kept frame will not outlast its job's attempt, since that cannot be recorded: " +
                 local::explain_stamp_error(made->error),
         .forbids_success = false});
  }
  step_ = Step::read;
  return true;
}

bool KeptNotes::remove(const Subject& need) {
  return perform(need, [&] { return Io::stamp(local::Unlink{path_of_note(need)}); }).has_value();
}

}  // namespace vproc::frames
