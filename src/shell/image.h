// The images of managed processes: a version, what kind of process it is, its fields, and a checksum.
#pragma once

#include <variant>

#include "base/box.h"
#include "shell/deed.h"
#include "shell/rewind.h"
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

// What a `need` has asked for, and how far it has got.
struct Wish {
  room::Need need;
  Terms terms;
  room::NeedFiles files;
  Box<room::NeedLabels> labels;
  std::uint32_t number = 1;            // Among its parent's attempts.
  std::chrono::milliseconds queued{};  // Since 1970.
  Box<Deed> deed;                      // If it has outputs.
  room::Seniority seniority;           // Of the process that ran `need`.
  bool is_attempt = false;             // That process is its parent, and may retry it.
  NodeId followed = no_node;           // Where its parent was when it last looked.
  bool has_asked = false;
  Box<Attempt> record;      // If it has had room where its command could not be started, and was put back.
  bool may_resume = false;  // An earlier attempt was cut short, and may have left a checkpoint.
  // A sick machine must not cost a checkpoint, and a bad checkpoint must not cost every retry. So one
  // outlasts a single failure that leaves the outputs untouched, if a retry would still be left to begin
  // afresh.
  bool spares_checkpoint = false, follows_sparing_failure = false;
  Box<std::string> first_inputs;  // Their stamps from before the first attempt, empty if they had none.
  Dependence dependence = Dependence::none;
  std::vector<UnlikeMachine> passed_over;
  Box<std::string> misuse;  // What is wrong with its command line. It only says so, and counts as failed.

  // The rest is for `--retry`.
  std::optional<std::uint32_t> retries;
  std::uint32_t attempts = 0;
  std::uint32_t attempt = 0;  // The PID of the one under way.
  std::uint32_t retries_used = 0;
  Status last_status;
  NodeId last_node = no_node;
  bool is_to_repeat = true;            // By how the last attempt ended.
  std::vector<std::string> failed_on;  // As in room::Reach. An attempt has it too.
  std::map<int, Disposition> ignored;  // As `need` began. Each attempt begins so, though `need` catches them.
  SignalMask blocked = 0;              // Likewise.
  std::vector<StreamMark> marks;       // Of the attempt that is under way, or about to be.
  bool must_rewind = false;
  Box<std::string> parked_inputs;  // Their stamps from when the attempt was last to be parked.
  bool is_writing =
      false;  // The attempt has told what it found of its outputs, and is not known to be parked.
  bool is_told_to_end = false;
  std::uint8_t told_to_stop_by = 0;           // A signal that it is passing on.
  std::optional<vproc::Scope> stopped_heirs;  // To whom it has passed a SIGSTOP, and no SIGCONT since.
  bool is_signalling = false;                 // A kill awaits its result.
};

struct NeedState {
  State shell;
  Wish wish;
};

using Image = std::variant<State, SleepState, NeedState>;

void save_image(Writer& image, const State& state, const Wish& wish, Services& services);
void save_image(Writer& image, const State& state, Services& services);
void save_image(Writer& image, const SleepState& state, Services& services);
// Empty, and `image` rejected, if it is damaged or of another version.
std::optional<Image> load_image(Reader& image, Services& services);

}  // namespace vproc::shell
