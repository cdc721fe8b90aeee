// All that a node needs to start a program, or to carry on with one: the image of a real process.
#pragma once

#include <sys/prctl.h>
#include <sys/time.h>

#include <cstring>
#include <optional>

#include "native/move/descriptors.h"
#include "native/move/layout.h"
#include "native/move/pages.h"
#include "native/move/platform.h"
#include "native/move/tape.h"
#include "native/move/timers.h"
#include "native/process/process.h"

namespace vproc::native {

// A structure of the kernel's, which travels as its bytes.
template <class T>
struct Raw {
  T value{};

  void write(Writer& out) const {
    out(std::string_view(reinterpret_cast<const char*>(&value), sizeof value));
  }
  void read(Reader& in) {
    const auto bytes = in.take<std::string_view>();
    if (bytes.size() != sizeof value) return in.reject();
    std::memcpy(&value, bytes.data(), sizeof value);
  }
};

struct ThreadImage {
  std::uint32_t id = 0;
  std::string name;
  Raw<Registers> registers;
  std::string extended_state;
  SignalMask blocked = 0;
  std::vector<Raw<siginfo_t>> pending;
  Raw<stack_t> signal_stack;
  Address cleared_at_exit = 0;
  Extent robust_list, rseq;
  std::uint32_t rseq_signature = 0;
  CallProgress progress;
  bool wants_trap = false;
  Usage used;
  Scheduling scheduling;
  int niceness = 0;
  MemoryPolicy memory_policy;
};

// The clocks when it was frozen.
struct Clocks {
  Duration real{};
  Duration daemons{};  // Monotonic.
  // How far the daemon's and the process's monotonic clocks are ahead of the machine's.
  Duration daemons_offset{}, own_offset{};
};

struct Snapshot {
  using Action = std::array<std::uint64_t, 4>;  // The kernel's struct sigaction.

  Platform platform;
  std::uint64_t vdso_hash = 0;
  Clocks clocks;

  std::vector<procfs::Mapping> mappings;
  std::map<MappedFile, FileIdentity> mapped_files;
  Raw<prctl_mm_map> layout;
  std::string auxiliary_vector;
  Extent window;                  // One of the mappings: see nameless_files.h.
  std::vector<Extent> own_pages;  // Those that are in the image,
  std::string first_pages;        // and their bytes.
  bool has_more_pages = false;    // They come in chunks.
  bool is_copied_ahead = false;   // None is in the image, which completes a copy made from an outline.
  std::optional<Tape> tape;       // All are in that file.

  std::array<Action, max_signal> actions{};
  std::vector<Raw<siginfo_t>> pending;
  SignalGate::State gate;
  std::array<Raw<itimerval>, 3> timers;
  std::vector<PosixTimer> posix_timers;
  TimerFiles timer_files;
  std::vector<ThreadImage> threads;
};

// What a managed shell passes on unread, in Program::scheduling, from the real program that it has replaced
// to those that it starts. These are the parts of a move's record that the shell has no field for.
struct Inheritance {
  Scheduling scheduling;
  std::map<std::string, std::string> in_proc;
  bool refuses_huge_pages = false;
  Choices choices;
  std::string pin;  // For the lineage.
  MoveHints hints;
  bool uses_signalfd = false;

  static std::string of(const Setting& setting,
                        const Traits& traits);  // Empty if there is nothing to pass on.
  void give_to(Setting& setting, Traits& traits) &&;
};

struct Blueprint {
  enum class Stage : std::uint8_t {
    unstarted,  // As a shell asked for it. Its signals are still the core's to handle.
    executed,   // The source has done the execve, but has run none of the program: it is simply done again.
    running,
    outlined,  // It runs on while its memory is copied. The snapshot has no threads, and there are no
               // descriptors.
  };
  Stage stage = Stage::unstarted;
  Setting setting;
  DescriptorImage descriptors;
  std::vector<Stream> streams;
  Traits traits;
  Accounts accounts;
  std::optional<Snapshot> snapshot;  // When running.
  std::uint64_t memory = 0;          // Its own bytes, when outlined.
  FileIdentity program, directory;   // Unless unstarted.
  std::string name;  // When executed: what ps calls it, after the link or script that it was started by.
  std::vector<Io> unanswered;  // Of each thread. Only at the destination.

  bridge::Image image(const std::vector<std::unique_ptr<Thread>>& threads) const;
  // Null if the image is damaged, or of another version.
  static std::unique_ptr<Blueprint> from(bridge::Origin origin, std::vector<Stream> streams,
                                         std::vector<Io> unanswered);
};

}  // namespace vproc::native
