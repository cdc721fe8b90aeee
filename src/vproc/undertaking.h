// An undertaking is the command of a `need -o`, with its descendants. Its receipt is drawn up as the command
// ends, and issued only on proof that it is finished: see `is_finished`.
#pragma once

#include <algorithm>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/memory_account.h"
#include "base/wire.h"
#include "vproc/signal.h"

namespace vproc {

// What has befallen a process of it, so that a status of 0 does not show its outputs to be whole.
enum class Doubt : std::uint8_t { none, signal, memory, loss };

// One process's part in it. As the process ends, that goes to another of the undertaking, its *heir*, so that
// the last to end has them all.
struct Undertaking {
  struct Share {
    Pid runner;  // The process that ran the need.
    // A fork puts one number in the parent's and the child's, by exclusive or. So this is 0 only when the
    // shares of all who were ever forked have come together.
    std::uint64_t tickets = 0;
    std::vector<std::string> receipts;  // From KernelHooks::record_end.
    Doubt doubt = Doubt::none;          // The first that has arisen.
    SignalMask outside_signals = 0;  // That this process has had. Its host may yet find that it ignored them.
  };
  // What the pledges cost the node that the process is on.
  struct Cost {
    std::shared_ptr<Charge> charge;
    void write(Writer&) const {}
    void read(Reader&) {}
  };

  std::vector<Share> shares;  // One for each such need around the process, the outermost first.
  std::vector<std::uint64_t> outside_pipes;  // That those needs were given to read, by Streams::pipe_number.
  std::set<std::uint64_t> own_fifos;         // Digests of the paths of those that it knows them to have made.
  std::vector<std::uint64_t> outputs;        // Digests of the outermost need's.
  bool may_be_overlapped = false;            // Its job's next attempt may begin beside it.
  // These two cover the processes whose heir it is. The first says that one has had a signal from outside the
  // undertaking or was killed by the layer: a renderer may answer that by saving half a picture and exiting
  // with 0.
  bool is_disturbed = false;
  bool has_outside_input = false;
  bool has_had_key_look = false;     // In the runner: see Kernel::note_key_look.
  bool is_dismissed = false;         // It has been told to end, in a way that disturbs nothing.
  std::vector<std::string> pledges;  // The runner's: what KernelHooks::record_end is to be given.
  Cost cost;
  enum class Stage : std::uint8_t { open, being_judged, being_recorded, closed } stage = Stage::open;

  Pid runner() const { return shares.empty() ? Pid() : shares.back().runner; }  // The innermost.
  bool may_inherit(const Share& share) const;
  bool has_share_of(Pid need) const { return std::ranges::count(shares, need, &Share::runner) != 0; }
  void cast_doubt(Doubt doubt);
  // It counts for each need around the process that the `sender` is not in.
  void note_signal(int signal, const Undertaking* sender);
  void forget_signal(int signal);
  void take_doubts(const Undertaking& other);  // Of the needs that both are in.
  void charge_to(MemoryAccount& account);
  void note_fifo(std::string_view path, bool is_made);
  Undertaking fork(Pid child);
  // Takes those of the other's shares that it may.
  void inherit(Undertaking& ended);
  // For a process that has ended: those that are to be issued now.
  std::vector<std::string> take_due_receipts();
  // Whether every process of the need has ended, undisturbed, and none has read what no file stands for.
  bool is_finished(const Share& share) const {
    return share.tickets == 0 && !is_disturbed && !has_outside_input;
  }
};

}  // namespace vproc
