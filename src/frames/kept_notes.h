// A kept frame that may outlast its job's attempt has a *note* beside the job's receipts, by which its need's
// heir finds it (room/keeping.h). A note is named by the need's outputs.
//
// Invariants, which models/heirs.pml checks:
// - A note is removed or replaced before any other run of those outputs begins.
// - The outputs are stamped before a later attempt's script begins, and the frame goes on only if that script
//   has left them alone. A job that may overlap has promised as much.
#pragma once

#include "frames/deed.h"

namespace vproc::frames {

// It is in the stored format.
struct KeptNote {
  std::uint32_t jobs_attempt = 0;  // These two are of the last need that had the frame, or sought it.
  Pid need;
  std::string command;  // As Deed::digest.
  HoldId hold;
  NodeId node = no_node;
  std::string machine;
  std::chrono::milliseconds began{};  // Since 1970.
  std::string inputs;                 // Their stamps, from before that.
  std::string folder;
  std::vector<std::string> outputs, outputs_before;
  std::string tmpdir;  // Of the attempt that began it.

  static constexpr std::size_t longest = 4 << 20;
  static std::optional<KeptNote> parse(std::string_view bytes);
  std::string bytes() const;

  static std::string folder_of(const Job& job) { return job.receipts + "/kept"; }
  static bool is_name(std::string_view name) { return name.find('.') == name.npos; }
  local::Stamp look_at_outputs() const { return {.path = folder, .files = outputs, .is_of_each = true}; }
  // The file that has the digest of that look. The first attempt to make it has the say.
  std::string record_of_outputs(std::string_view notes_path) const;
};

// Such a file in a job's TMPDIR keeps that until the job's last attempt has ended.
inline constexpr std::string_view mark_of_kept_frames = "/.vp-kept";

// Its calls are made as those of DeedChecks are, one at a time.
class KeptNotes {
 public:
  using Subject = DeedChecks::Subject;

  static bool are_for(const Job& job) { return job.is_detached && !job.receipts.empty(); }

  struct Earlier {
    std::optional<KeptNote> note;  // If an earlier attempt of the job has left one, or this need.
    std::string objection;         // A clause. If there is none, the note is now this need's.
  };
  std::optional<Earlier> take_over(const Subject& need, const Deed& deed, bool is_kept);
  bool write(const Subject& need, const KeptNote& note);
  bool remove(const Subject& need);

 private:
  enum class Step : std::uint8_t { read, tmpdir, outputs, record, unlink, mark, write };

  template <class Make>
  std::optional<IoResult> perform(const Subject& need, Make make);
  std::optional<std::string> find_objection(const Subject& need, const Deed& deed, bool is_kept);

  Io io_;
  Step step_ = Step::read;
  KeptNote note_;
  std::string outputs_;
};

}  // namespace vproc::frames
