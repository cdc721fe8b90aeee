// What `need -i FILE -o FILE` does before its command begins: it looks for the command's receipt
// (streams/receipt.h), and otherwise leaves a pledge, by which the command's node makes one.
#pragma once

#include "room/need.h"
#include "shell/services.h"
#include "shell/state/state.h"

namespace vproc::shell {

class Process;

struct Deed {
  std::string digest;     // Of the command, its directory and its environment.
  bool is_to_do = false;  // Its streams will do, and no receipt has been found.
  std::string inputs;     // Their stamps from when it had room, once they have been taken.
  std::optional<local::StampRun::Finding> run;  // Once it has begun one.
  std::optional<local::Provenance> provenance;  // From the earlier attempts of its `need --retry`.
  bool has_log = false;                         // By --log, so that its streams do not matter.
  std::string
      checkpoint;  // Its outputs' stamps as it resumes, if a failure that leaves them so is to spare them.
  std::vector<int> side_files;      // Descriptors of files that a later attempt may find empty or different.
  bool has_unwatched_file = false;  // It has another such file, for which no proxy can stand.
};

// Whether the command that `parent` is calling has a redirection or a pipe of its own as stdin.
bool is_given_input(const State& parent);
// `state` is about to run the command, and loses its stdin. A function or a builtin, which
// `is_own`, also depends on the shell's other variables and on its functions.
Deed describe_deed(Process& parent, State& state, bool is_own);

// Each call is repeated until it gives true, or a value, and `self` is woken meanwhile. They only look, so
// this can be dropped at any time, and begun again on another node.
class DeedChecks {
 public:
  struct Subject {
    Services& services;
    Vproc& self;
    const State& state;
    const room::NeedFiles& files;
    bool is_attempt = false;  // Of `need --retry`.
  };
  enum class Finding : std::uint8_t { to_do, done, bad_stdout, bad_stderr };

  std::optional<Finding> examine(const Subject& need, Deed& deed);
  // For a need that has its room. If the inputs have no stamps, it runs and gets no receipt.
  bool stamp_inputs(const Subject& need, Deed& deed);
  bool stamp_run(const Subject& need, Deed& deed);                                  // After that.
  bool stamp_checkpoint(const Subject& need, Deed& deed);                           // After that.
  static void pledge(const Subject& need, const Deed& deed, std::string_view log);  // As the command begins.

  // The digest of its inputs' stamps, with their links.
  std::optional<OrErrno<std::string>> look_at_inputs(const Subject& need, local::Stamp::Purpose purpose);
  // After an error, the finding allows nothing.
  std::optional<local::StampRun::Finding> take_step(const Subject& need, const Deed& deed,
                                                    local::StampRun::Step step);
  // Notes what an attempt has left in the outputs, with `mark` before that. `witness` is the attempt's node,
  // or no_node.
  bool note_remains(const Subject& need, Deed& deed, NodeId witness, std::string_view mark = {});

 private:
  enum class Step : std::uint8_t { stdout_kind, stderr_kind, inputs, outputs, receipt };
  struct Remains {
    enum class Stage : std::uint8_t { unseen, seen_here, missed_here, asked, seen };
    Stage stage = Stage::unseen;
    std::string digest;
    Instant missed_at{};
    NodeId witness = no_node;
    bool has_had_witness = false;
  };

  template <class Make>
  std::optional<IoResult> perform(const Subject& need, Make make);
  template <class Make>
  std::optional<local::StampRun::Finding> find(const Subject& need, Make make);
  bool look_at_remains(const Subject& need, NodeId witness);
  std::optional<OrErrno<std::string>> stamp(const Subject& need, const std::vector<std::string>& files,
                                            local::Stamp::Purpose purpose, bool with_links = false);
  std::optional<bool> is_fit_for_output(const Subject& need, int descriptor);
  bool find_side_files(const Subject& need, Deed& deed);
  std::optional<bool> has_receipt(const Subject& need, const Deed& deed);

  Io io_;
  Step step_ = Step::stdout_kind;
  std::string stamps_;
  int last_described_ = 2;  // By `find_side_files`, which begins after stderr.
  Remains remains_;
};

}  // namespace vproc::shell
