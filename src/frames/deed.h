// What `need -i FILE -o FILE` does before its command begins. It looks for the command's receipt
// (frames/pledge.h). If there is none it opens its checkpoint folder, and leaves a pledge for the command's
// node.
#pragma once

#include "frames/inherited.h"
#include "frames/pledge.h"
#include "room/room.h"

namespace vproc::frames {

struct Deed {
  std::string digest;          // Of the command, its directory and its environment.
  std::string earlier_digest;  // What an earlier release made of those, if that differs.
  std::string log;             // By --log, so that its stdout and stderr do not matter.
  bool is_to_do = false;       // No receipt has been found.
  bool may_be_skipped = false;
  std::vector<SideFile> side_files;
  std::optional<std::vector<std::string>> outputs_before;
  bool never_resumes = false;  // A checkpoint that was to be removed may still be there.

  // These are found each time that it has room, since an input may change while it is queued.
  std::string inputs;  // Their stamps.
  std::optional<bool> has_checkpoint;
  bool follows_failure = false;
  bool has_marked_run = false;

  void leave_room() {
    inputs.clear();
    has_checkpoint.reset();
    has_marked_run = false;
  }
};

std::string digest_of(std::string_view text);
Notice notice_of_unwritten_mark(int error);

// Each call is repeated until it gives true, or a value, and `self` is woken meanwhile. They can be made
// twice, so this can be dropped at any time, and begun again on another node.
class DeedChecks {
 public:
  struct Subject {
    Streams& streams;
    room::Room& room;
    Vproc& self;
    const Descriptors& descriptors;
    const WorkingFolder& folder;
    const room::NeedFiles& files;
    std::string_view make_flags;
    local::MarkRun::Run run;
    bool may_run_again = false;
    bool goes_on = false;        // With a kept frame, which is the same run.
    bool is_under_make = false;  // Which would take its half picture for a target that is up to date.
  };

  std::optional<bool> is_done(const Subject& need, Deed& deed);
  bool stamp_outputs(const Subject& need, Deed& deed, local::Stamp::Purpose purpose);
  bool prepare(const Subject& need, Deed& deed);  // For a need that has its room.
  static local::Checkpoint checkpoint_of(const Subject& need, const Deed& deed);  // After that.
  // As the command begins. `is_again` if it has been put back in the queue since it last did.
  static void pledge(const Subject& need, const Deed& deed, bool is_again);

  bool remove_checkpoint(const Subject& need, Deed& deed);

  // A need that `vp skip` has ended leaves a *mark* beside its job's receipts, which holds NeedOrder::names.
  // Its path is "STEM-DIGEST", and in earlier releases was the stem alone. That is made of `command`, which
  // is a digest, and of the stamps of its inputs.
  std::optional<std::string> stem_of_mark(const Subject& need, std::string_view command);
  std::optional<OrErrno<std::string>> read_mark(const Subject& need, const std::string& mark);
  bool write_mark(const Subject& need, const std::string& path, const std::string& names);

  // The digest of its inputs' stamps, with their links.
  std::optional<OrErrno<std::string>> look_at_inputs(const Subject& need, local::Stamp::Purpose purpose);
  std::optional<std::vector<std::string>> look_at_outputs(const Subject& need, local::Stamp::Purpose purpose,
                                                          const std::string& log = {});

 private:
  enum class Step : std::uint8_t { descriptors, inputs, outputs, receipt, claim };

  template <class Make>
  std::optional<IoResult> perform(const Subject& need, Make make);
  std::optional<OrErrno<std::string>> stamp(const Subject& need, local::Stamp request);
  std::optional<OpenFileStatus> describe(const Subject& need, const Stream& file);
  std::optional<std::string> find_bar_to_skipping(const Subject& need, Deed& deed);
  std::optional<bool> is_log(const Subject& need, const Stream& stream);
  bool open_checkpoint(const Subject& need, Deed& deed);
  bool mark_run(const Subject& need, Deed& deed);
  std::optional<bool> claim_receipt(const Subject& need, const Deed& deed);

  Io io_;
  Step step_ = Step::descriptors;
  int next_descriptor_ = 1;
  std::string stamps_;
  bool seeks_earlier_receipt_ = false;
  bool has_found_mark_ = false, seeks_earlier_mark_ = false;
};

// A shortage of ours is waited out, so that it makes no frame run again. `io` is then to be made anew.
std::optional<IoResult> poll_through_shortage(const DeedChecks::Subject& need, Io& io);

}  // namespace vproc::frames
