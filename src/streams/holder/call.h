// The state of one Io.
#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>

#include "streams/holder/clients_logs.h"
#include "streams/io.h"
#include "streams/protocol.h"

namespace vproc::streams {

struct PathOperation {
  enum class Kind : std::uint8_t {
    open,
    stat,
    link_stat,
    access,
    list,
    resolve,
    load,
    home_of,
    follow,
    identify,
    stamp
  };
  Kind kind = Kind::open;
  std::string path;
  int flags = 0;                       // open's flags, or access's mode.
  std::uint64_t size = 0;              // open's mode, or load's limit.
  std::optional<WorkingFolder> start;  // See FileSystem::within.
};

// What a call is to do, and how far it has got. With its stream and result, this is all that moves.
struct Task {
  enum class Stage : std::uint8_t {
    ready,       // To ask.
    in_flight,   // Has asked.
    blocked,     // Was told to wait, and asks again when woken.
    background,  // Was refused by the terminal.
    inquiring,   // Has asked whether its group is orphaned.
    signalling,  // Is sending its group TTIN or TTOU.
    done,
  };
  std::variant<Operation, PathOperation> what;
  Stage stage = Stage::ready;
  bool opening = false;  // An open that has its stream, and is checking it.
  bool may_wait = true;
  bool heeds_mode = false;  // See Io::heeding_mode.
  bool raises_sigpipe = true;
  bool is_tested = false;  // See Io::tested.
  bool confirms = false;   // See Streams::confirm_output.
  bool interrupted = false;
  std::optional<RequestName> repeats;  // A request that it left unanswered on another node.
  std::optional<Detour> detour;
  // See first_reads.h: the read that it is to be once it has waited, and what that wait has found.
  std::optional<Read> held_read;
  enum class Found : std::uint8_t { nothing, data, end } found = Found::nothing;
};

using WaiterHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

// The calls that wait for one thing. A call leaves by being woken or destroyed.
class Waiters {
 public:
  void add(Call& call);
  void wake_all();
  bool empty() const;

 private:
  boost::intrusive::list<WaiterHook, boost::intrusive::constant_time_size<false>> calls_;
};

struct Call : WaiterHook {
  using Stage = Task::Stage;

  template <class Op>
  const Op* operation() const {
    return std::get_if<Op>(std::get_if<Operation>(&task.what));
  }
  // A read whose bytes its home keeps for it. Nothing can interrupt it, but it can move.
  bool must_collect() const { return operation<Read>() != nullptr && operation<Read>()->collects; }
  bool writes() const {
    return operation<Write>() != nullptr ||
           (operation<FileCall>() != nullptr && !operation<FileCall>()->only_looks());
  }
  // For a write to a file that is too long for one request, what is still to be sent ahead of it.
  std::string_view unsent_rest() const;
  bool has_own_rest() const;  // It sends that itself, and its caller has not.
  // What to ask next. It stays the same until the answer comes.
  Operation next_request() const;
  // Takes the home's answer. If it says to wait, the call joins `waiters`.
  void accept(Answer answer, Waiters& waiters);
  void end(int error);
  void move_to(Stage stage);

  Task task;
  Stream stream;
  JobId job;
  Pid caller;
  IoResult result;
  RestOfWrite rest;         // As far as it has been set aside at the home.
  bool is_dry = false;      // It was last told to wait because its stream had nothing for it.
  bool has_warned = false;  // The readers of the pipes that its process has written to: see Exposure.
  std::function<void()> wake;
  bool is_polled = false;  // Right now, so there is nobody to wake.
  // In flight to a client that may never answer. Nothing that is asked later can overtake it.
  struct Stalled {
    JobId job;
    Token token;
  };
  std::optional<Stalled> stalled;
  enum class Patience : std::uint8_t { endless, running_out, over };  // Of a process that has been killed.
  Patience patience = Patience::endless;
  std::shared_ptr<void> file_call;  // From FileSystem::abandonable.
  std::uint32_t retries = 0;        // Of the opening of a FIFO.
};

}  // namespace vproc::streams
