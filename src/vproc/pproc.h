// The pproc is a host's half of a process: a shell's state, or a real program. It knows nothing of the
// cluster, and the core knows nothing of what it holds.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/wire.h"
#include "vproc/attempt.h"

namespace vproc {

class Vproc;

enum class HostKind : std::uint8_t { shell, native, probe };

// What a real program uses. A managed process runs inside its daemon, and has none of its own.
struct Footprint {
  std::uint64_t cpu_us = 0;  // On all the nodes that it has run on.
  std::uint64_t memory = 0;  // Resident bytes.
};

// The memory of a real program that no disk backs, in bytes, with each mapped page divided among its users.
struct Weight {
  static constexpr std::size_t most_files = 256;

  std::uint64_t anonymous = 0, shared = 0;
  // Its open files that have no name and live in memory, by inode. Their mapped pages are also in `shared`.
  std::map<std::uint64_t, std::uint64_t> files;
};

// The methods that return "not yet" are asked again after the next Vproc::wake, and `run` is not called
// meanwhile. A pproc may be destroyed at any time outside its own methods, and must then stop for good.
class Pproc {
 public:
  virtual ~Pproc() = default;

  virtual HostKind kind() const = 0;
  virtual std::string command() const = 0;
  // Called once, before any of the methods below. `self` outlives this object.
  virtual void bind(Vproc& self) = 0;

  // Does a bounded slice of work. Called at the start, after a move, after Vproc::wake, when a caught
  // signal is pending and when a child has changed. May be called without cause. Calls wake to go on.
  virtual void run() = 0;
  // Whether listings should show it as running, though it has not asked to be run.
  virtual bool is_busy() const { return false; }
  // Whether its last slice may have been long by its own doing, and not for want of a processor.
  virtual bool takes_long_steps() const { return false; }
  // The room that it is queued for, if it is.
  virtual std::optional<std::string> waits_for() const { return std::nullopt; }
  // The child that it runs as an attempt, or 0.
  virtual std::uint32_t attempt() const { return 0; }
  virtual bool is_held() const { return false; }  // By `need --hold`. `waits_for` then says why.
  // For a need whose command does not run in this process. False if it cannot heed the order.
  virtual bool take_order(const NeedOrder& /*order*/) { return false; }
  virtual std::optional<NeedFacts> queued_need() const { return std::nullopt; }
  // The record with which it will begin, if it is a need that has been granted room for the first time.
  virtual std::optional<Attempt> next_attempt() const { return std::nullopt; }
  // Its parent has been seen on another node. It must change nothing in the core, but may wake.
  virtual void on_parent_moved() {}
  // True while a signal handler is running, or could start now. A fatal signal queues behind it.
  virtual bool is_handling_signals() const { return false; }
  // Whether it stands in for another process, and has yet to pass a signal on to it. A sender waits for that.
  virtual bool is_passing_on_signals() const { return false; }
  // True once for each such signal of that sender's for which the other process's queue had no room.
  virtual bool take_refusal(std::uint32_t /*sender*/, int /*signal*/) { return false; }
  // Whether it keeps the status of a child that had this number, which a new child must then not have.
  virtual bool remembers_child(std::uint32_t /*number*/) const { return false; }

  // Tells Vproc::note its Surroundings, now or soon. It must also do so by itself before it is frozen.
  virtual void look_around() {}

  // For listings: what its host knows to keep it on this node, and why a move of it has just been refused.
  virtual std::string why_it_stays() const { return {}; }
  virtual void on_refused(const std::string& /*reason*/) {}
  // A move has been given up because the process is tied to this machine.
  virtual void on_found_tied() {}
  // It has asked for the move under way, so as to begin a program there. That does not count as a move.
  virtual bool is_being_placed() const { return false; }

  virtual Footprint footprint() const { return {}; }
  // The resident bytes that no file backs, with those that it has shared since a fork counted in full.
  virtual std::uint64_t anonymous_memory() const { return 0; }
  // Asks for a fresh `weight`, which is empty meanwhile.
  virtual void weigh() {}
  virtual std::optional<Weight> weight() const { return Weight(); }

  // Job control. `run` is not called between the two.
  virtual void stop() {}
  virtual void resume() {}
  // Calls `then` once it has really stopped, with all that it had written either arrived or in its debt.
  virtual void once_stopped(std::function<void()> then) { then(); }
  virtual void on_woken_while_stopped() {}

  // The process has exited or been killed. False until it can do nothing more and what it wrote has
  // reached its streams' homes: only then is the exit reported.
  virtual bool finish() { return true; }
  // After that, how a real program ended. It may have done so by itself before a SIGKILL reached it.
  virtual std::optional<Status> real_end() const { return std::nullopt; }

  // A move of the process has been proposed. It may never come to a freeze.
  virtual void expect_move(bool /*is_forced*/) {}
  // A move, at the source: `freeze` until it is frozen, `save` once, and then either `thaw`, or destruction
  // when the copy has landed. Whatever a host posts to `to` before `save` returns arrives before the image.
  struct Freeze {
    enum class State : std::uint8_t { frozen, not_yet, refused, outlined } state = State::frozen;
    std::string reason;  // Why it was refused, for the user.
  };
  virtual Freeze freeze(NodeId /*to*/) { return {}; }
  virtual void save(Writer& image, NodeId to) = 0;
  // Follows any freeze, finished or not, whose move is given up; and the `save` of a new child that stays.
  virtual void thaw() {}

  // A large process may answer its first freeze with `outlined`. `save` then gives only enough for a copy to
  // be begun, and this is called. The process runs on while the two hosts copy its memory between them. Once
  // it has caught up it is frozen again, and `save` gives the rest. `on_change` is never called inside our
  // calls.
  enum class Copying : std::uint8_t {
    caught_up,
    spoilt,  // The move must start over.
  };
  virtual void copy_ahead(std::function<void(Copying)> /*on_change*/) {}
  // Whether either host has long done nothing for the move under way, which is then given up.
  virtual bool has_move_stalled() const { return false; }
  // Roughly how many bytes a move would send, where that is far more than a message's worth.
  virtual std::uint64_t move_cost() const { return 0; }

  // Parking. `park` is asked until the pproc is frozen, with all that is large in it written to a file. Then
  // comes `thaw`, or `shed`, which may give a pproc that holds none of that, to take this one's place. That
  // one moves like any other.
  virtual Freeze park() { return freeze(no_node); }
  virtual std::unique_ptr<Pproc> shed() { return nullptr; }
  // It is asked until it is ready to run (frozen) or refused. Until it has run, it can be shed again.
  virtual Freeze unpark() { return {}; }
  // The signals that the core takes to be caught, and that would end it were it not parked.
  virtual std::uint64_t fatal_signals() const { return 0; }

  // A move, at the destination. `prepare` is asked until the copy is ready (frozen) or refused; the copy
  // must do nothing until the first `run` or `stop`, and is destroyed if the move is given up.
  virtual Freeze prepare() { return {}; }
  // A copy that was made from an outline is not ready until it has been given this. False if it is damaged.
  virtual bool complete(Reader& /*rest*/, NodeId /*from*/) { return false; }
};

// Makes pprocs of one kind from their images.
class Host {
 public:
  virtual ~Host() = default;
  // Null if the image is damaged. Several images of one batch share a Reader, as they shared a Writer.
  virtual std::unique_ptr<Pproc> restore(Reader& image, NodeId from) = 0;
};

}  // namespace vproc
