// The images of managed processes: a version, what kind of process it is, its fields, and a checksum.
#pragma once

#include <variant>

#include "base/box.h"
#include "frames/attempts.h"
#include "frames/deed.h"
#include "frames/own_input.h"
#include "frames/result_watch.h"
#include "frames/rewind.h"
#include "frames/shot.h"
#include "shell/services.h"
#include "shell/state/state.h"

namespace vproc::shell {

struct SleepState {
  Duration remaining{};
  Text command;
  Descriptors descriptors;  // Held only so that their other ends see no end of file.
};

// What a machine must have, as the job's model has it, for a need's command to begin there.
enum class Dependence : std::uint8_t { none, folder, folder_and_program };

struct UnlikeMachine {
  std::string name, why;
};

struct ParkedStamps {
  std::string inputs;
  std::vector<std::string> outputs;
};

// What a `need` has asked for, and how far it has got.
struct Wish {
  room::Need need;
  Terms terms;
  room::NeedFiles files;
  Box<room::NeedLabels> labels;
  std::uint32_t number = 1;            // Among its parent's attempts.
  std::chrono::milliseconds queued{};  // Since 1970.
  Box<frames::Deed> deed;              // If it has outputs.
  room::Seniority seniority;           // Of the process that ran `need`.
  bool is_attempt = false;             // That process is its parent, and may retry it.
  bool has_own_input = false;          // Its parent has opened its stdin anew.
  NodeId followed = no_node;           // Where its parent was when it last looked.
  bool has_asked = false;
  bool awaits_survivor = false;  // Of an earlier attempt of its job.
  Box<Attempt> record;  // If it has had room where its command could not be started, and was put back.
  // These two are for a need with no outputs, whose checkpoint may be anywhere.
  bool may_resume = false;        // An earlier attempt was cut short.
  Box<std::string> first_inputs;  // Their stamps from before the first attempt, empty if they had none.
  Dependence dependence = Dependence::none;
  std::vector<UnlikeMachine> passed_over;
  Box<std::string> misuse;      // What is wrong with its command line. It only says so, and counts as failed.
  Pid origin;                   // As in NeedFacts, once it has been enrolled.
  Box<std::string> skipped_as;  // NeedOrder::names, once it is to be skipped.
  Box<std::string> redone;      // As frames::redos_of gives it, unless that is empty.
  bool is_to_clear = false;     // It has been requeued, and has yet to remove its checkpoint.
  bool is_afresh = false;       // Its next run follows a requeue, so its inner needs are to remove theirs.
  bool has_noted_redo = false;
  std::uint32_t folders_made = 0;  // For this run of a frame of `need --each`.
  bool has_sought_mark = false;    // Of a skip in an earlier attempt of its job.
  bool has_sought_note = false;    // Of a kept frame, likewise.

  // The rest is for `--retry`.
  std::optional<frames::Attempts> attempts;
  std::vector<std::string> failed_on;  // As in room::Reach. An attempt has it too.
  std::map<int, Disposition> ignored;  // As `need` began. Each attempt begins so, though `need` catches them.
  SignalMask blocked = 0;              // Likewise.
  std::vector<frames::StreamMark> marks;  // Of the attempt that is under way, or about to be.
  frames::InputMark input;
  frames::ResultWatch::Mark result;
  Box<ParkedStamps> parked;                   // From when the attempt was last parked.
  std::uint8_t told_to_stop_by = 0;           // A signal that it is passing on.
  std::optional<vproc::Scope> stopped_heirs;  // To whom it has passed a SIGSTOP, and no SIGCONT since.
  bool has_note = false;                      // Its last attempt may have left one: see frames/kept_notes.h.
  bool is_signalling = false;                 // A kill awaits its result.
};

struct NeedState {
  State shell;
  Wish wish;
};

// What a `need --each` is to queue, and how far it has got.
struct Batch {
  struct Child {
    std::uint32_t pid = 0;  // 0 once it has ended.
    bool has_succeeded = false;
  };
  // Of a need with no attempts of its own, once it has been requeued.
  struct Requeued {
    Pid origin;
    std::uint32_t runs = 0;
  };
  struct Signals {
    std::map<int, Disposition> ignored;
    SignalMask blocked = 0;
  };
  struct Passing {
    std::uint8_t signal = 0;
    std::uint32_t left = 0;  // So many of the eldest children have yet to be sent it.
    bool is_calling = false;
  };

  frames::Shot shot;
  bool is_own = false;             // The command is a function or a builtin.
  bool is_checked = false;         // No two needs have the same -o.
  std::uint32_t folders_made = 0;  // Of the next need's.
  std::vector<Child> children;     // In the order of the shot's chunks.
  bool is_cut_short = false;       // It queues no more,
  std::string trouble;             // for this reason, or else because of a signal.
  NodeId followed = no_node;       // As in Wish.

  std::map<std::uint32_t, Requeued> requeued;  // By place in `children`.
  std::vector<std::uint32_t> due_again;        // Such places.

  std::optional<Signals> inherited;  // Each child begins with these, though `need` catches every signal.
  std::optional<Passing> passing;
  std::uint8_t told_to_stop_by = 0;
  std::uint8_t shared_end = 0;        // A signal that has told its group or its job to end.
  bool has_stopped_children = false;  // It has passed on a SIGSTOP, and no SIGCONT since.
};

struct EachState {
  State shell;  // Its arguments are the command, with placeholders.
  Batch batch;
};

using Image = std::variant<State, SleepState, NeedState, EachState>;

void save_image(Writer& image, const State& state, const Wish& wish, Services& services);
void save_image(Writer& image, const State& state, const Batch& batch, Services& services);
void save_image(Writer& image, const State& state, Services& services);
void save_image(Writer& image, const SleepState& state, Services& services);
// Empty, and `image` rejected, if it is damaged or of another version.
std::optional<Image> load_image(Reader& image, Services& services);

}  // namespace vproc::shell
