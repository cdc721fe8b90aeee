// A *pump* is a proxy for output into which programs really write, with no trap. The agent takes the bytes
// out and sends them on (outflow.h). Each program that the daemon starts gets pipes of its own, which its
// descendants share, or else the agent's one pseudo-terminal. docs/internals/pumps.md tells the story, and
// models/pumps.pml checks it.
//
// Invariant: a pipe is opened only on word from the stream's home that is newer than the writing program,
// than any lull, and than any news of the last reader's end. So a write that Linux would refuse does not
// succeed.
//
// Invariant: nothing tells which of two pumps was written first, so two are never open at once if their
// programs could influence each other unseen.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <map>
#include <set>

#include "base/lifetime.h"
#include "native/process/bell.h"
#include "native/process/outflow.h"
#include "native/process/proxies.h"
#include "native/process/pump_end.h"
#include "native/process/pump_holders.h"

namespace vproc::native {

class Pumps {
 public:
  explicit Pumps(Services& services);

  bool could_serve(const Stream& stream) const;
  // For a program that is starting. Invalid if it must do with an ordinary proxy.
  RealFd open(Process& program, const Stream& stream, int flags);
  void forget(const Proxy& proxy);  // Our end is about to be closed.

  void sweep();
  // Sweeps the process's pumps. True if a writer that waits for a page has the lock of one, so that nothing
  // which the process has done may be told yet. It is woken when that is over.
  bool hold_up(const Process& process);
  // Calls `then`, perhaps at once, when no output that a kernel pipe's bytes may have followed is held up so.
  void after_sweep(std::function<void()> then);

  // The next write waits for word from the stream's home.
  void shut_pipes();
  void shut(const Process& holder);
  void on_allowance(const Flow& flow);

  // Has the proxy become an ordinary one for a moment, or for longer if it is one. Its pollers are then
  // woken.
  void watch(const Proxy& proxy);
  void note_trapped_write(const Proxy& proxy);
  // Before a description of the proxy gets or loses O_NONBLOCK, which the plug would answer with EAGAIN.
  void note_mode(const Proxy& proxy, bool is_nonblocking);
  void retire(const Proxy& proxy);  // For good.
  void retire_terminal();
  void note_interruption(const Process& process);  // Before one that may cut a write short.
  bool must_step(
      const Process& process) const;          // It stops at each call, since a pump of its is being watched.
  bool must_catch(const Proxy& proxy) const;  // A write to it that is seen is to be trapped.

 private:
  enum class State : std::uint8_t {
    plugged,  // The pipe is full. A writer waits in the kernel, and has rung the bell.
    asking,   // The same, while the stream's home is asked.
    open,
    halting,  // Its holders have been interrupted.
    watched,  // They are stepped, and their writes are trapped.
  };
  struct Pump {
    PumpId id = 0;
    Proxy* proxy = nullptr;
    int end = -1;
    State state = State::plugged;
    Instant since;                        // In that state. For a watched one, its last use.
    std::optional<Instant> unused_since;  // From its making, until its first writer.
    Instant tend_at = Instant::max();
    Duration pause{};                 // Before that.
    std::shared_ptr<Flow> flow;       // Unless it is plugged.
    std::uint64_t awaited_check = 0;  // While it is asking.
    Instant last_passed;              // Of its bytes, unless the home must be asked anew.
    std::uint64_t streak = 0;         // Of times that it has had bytes, with no lull between them.
    int rings = 0, empty_openings = 0;
    bool was_full = false;         // When bytes were last taken.
    bool lacks_allowance = false;  // For the bytes that it holds.
    bool has_plug = false, is_stuck = false, is_nonblocking = false, is_retired = false;
    Interruptions interruptions;
    std::string
        unfinished;  // From a terminal that is halting, and so counts as stuck. It may end inside a write.

    bool is_terminal() const { return proxy->stream()->is_terminal(); }
    Duration quiet() const;
    Duration idle_life() const;  // It is plugged when it has been quiet for that long.
  };

  Pump* find(PumpId id);
  PumpHolders holders_of(const Pump& pump) const { return {services_, pump.id}; }
  Pump* add_pipe(const Stream& stream, int flags, RealFd& theirs);
  Pump* share_terminal(const Stream& stream, int flags, RealFd& theirs);
  Pump& add(Proxy& proxy);
  void enter(Pump& pump, State state, Duration pause);
  void tend_after(Pump& pump, Duration pause);
  void set_timer(Instant at);
  void tend_all();
  void tend(Pump& pump);
  void tend_plugged(Pump& pump);
  void tend_asking(Pump& pump);
  void tend_open(Pump& pump);
  void tend_halting(Pump& pump);
  void tend_watched(Pump& pump);

  void hear_bell();
  Duration time_to_gather(const Pump& first_used) const;
  void ask(Pump& pump);
  bool awaits_flush(const Pump& pump) const;
  bool make_way_for(Pump& pump);
  void rest(Pump& terminal);
  void plug(Pump& pump);
  void shut(Pump& pump);
  void halt(Pump& pump);
  void sweep(Pump& pump);
  void take(Pump& pump);
  void take_from_terminal(Pump& pump);
  void finish_terminal(Pump& pump);
  void begin_to_watch(Pump& pump);
  void release_holders(const Pump& pump);
  using Then = std::function<void(Pump&, const pump_end::Taken&)>;
  void operate(Pump& pump, std::function<pump_end::Taken(int end)> work, Then then);
  void send(Pump& pump, const pump_end::Taken& taken);

  Services& services_;
  std::optional<Bell> bell_;  // Unless the agent shares its process with vsh.
  std::map<PumpId, Pump> pumps_;
  std::set<PumpId> flowing_;  // Those that may hold output.
  PumpId last_id_ = 0, terminal_ = 0;
  std::vector<std::function<void()>> held_up_;  // Calls of `after_sweep`.
  boost::asio::steady_timer timer_;
  Instant timer_at_ = Instant::max(), flush_at_ = Instant::max();
  Lifetime lifetime_;
};

}  // namespace vproc::native
