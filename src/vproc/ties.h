// A tie is a reason why a process must stay on its machine. The core keeps each process's ties in its pvproc,
// and consults a TieKeeper before the process leaves the machine or is reported to have ended. src/ties has
// the rules, and docs/machines.md explains them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "base/memory_account.h"
#include "base/result.h"
#include "base/wire.h"

namespace vproc {

// What every machine calls a shared folder, socket or mapped file after a rename. It serves beside the path,
// and not in its place: some file systems number inodes on each machine.
struct FileNumber {
  static constexpr char sigil = '~';
  std::uint64_t mount = 0;  // As in LogName.
  std::uint64_t inode = 0;

  std::string name() const;  // It has the sigil, and no space.
};

// Something that exists, or works, on one machine only.
struct Thing {
  enum class Kind : std::uint8_t {
    file,  // A file, folder or link. This kind and the next three are named by their paths.
    fifo,
    semaphore,  // Of POSIX.
    socket,     // An abstract name begins with '@'. See also bound_socket.
    port,       // A TCP port that is listened on. This kind and the next three are named by their numbers.
    sysv_memory,
    sysv_semaphores,
    sysv_queue,
    queue,      // Of POSIX.
    countless,  // Stands for all the things that a full record had no room for.
  };
  Kind kind = Kind::file;
  std::string name;

  static Thing at(std::string path);  // A file, or a semaphore.
  // It lasts while the kernel has the socket with that inode, whatever becomes of its path. Its name is the
  // file's, a space, and that inode.
  static Thing bound_socket(std::string_view name_of_file, std::uint64_t socket_inode);
  bool is_numbered_socket() const { return kind == Kind::socket && name.starts_with(FileNumber::sigil); }
  std::string describe() const;
  auto operator<=>(const Thing&) const = default;
};

// The rights over files of a process of root's job that has given up some of root's.
struct Maker {
  std::uint32_t uid = 0, gid = 0;
  bool operator==(const Maker&) const = default;
};

// How a process came to depend on a thing. The dependence lasts while the thing has its name.
struct Bond {
  enum class Use : std::uint8_t {
    open,  // It uses the thing, or an ancestor had it open at the fork.
    made,  // Or changed. The process leaves such a thing to its parent.
  };
  Use use = Use::open;
  Pid owner;  // Who answers for it. Others have only inherited the tie.
  std::uint32_t version = 0;

  bool is_left_by(Pid process) const { return owner == process && use == Use::made; }
  bool operator==(const Bond&) const = default;
};

using Things = std::map<Thing, Bond>;

// What a process is using at one moment, as its host sees it.
struct Surroundings {
  std::string directory;             // Empty unless it is in a local place.
  std::vector<Thing> open;           // Local things that have names,
  std::vector<std::string> deleted;  // and local files that have lost theirs.
  std::vector<std::string> written;  // Shared files, which must be flushed before it leaves.

  bool ties() const { return !directory.empty() || !open.empty() || !deleted.empty(); }
  bool empty() const { return !ties() && written.empty(); }
};

// What hosts tell, by Vproc::note.
struct Made {
  Thing thing;
};
// The process waits for a partner in the open of a FIFO on a shared path.
struct OpeningFifo {
  std::string path;
};
// The process has had its answer from the kernel, for a lock that it had claimed.
struct TriedLock {
  std::string path;
  std::optional<FileNumber> file;
};
struct Executed {
  std::vector<std::string> arguments, environment;
  bool is_parents_binary = false;
};
// The process may write a shared file through its memory, and so may its new child.
struct SharedMappings {
  Pid child;
};
// The process has unmapped and flushed a file that it had sought to map under that one of its names.
struct Unmapped {
  std::string name;
};
// The last that the process's host saw of a file that it could write through its memory.
struct LetGoOfFile {
  std::uint64_t inode = 0;
  std::int64_t modified_ns = 0;
};
// The process has reached one of `local_places` away from home. It makes its call again until it is there.
struct NeedsHome {};
using TieNews = std::variant<Surroundings, Made, OpeningFifo, TriedLock, Executed, SharedMappings, Unmapped,
                             LetGoOfFile, NeedsHome>;

// What hosts ask, by Vproc::seek. The call succeeds if the caller should go on where it is. It gives
// `interrupted` while the caller is being moved to the thing, and should then try its system call again. It
// gives `refused` if the caller cannot go there; the job has then been told why.
struct Sought {
  enum class Aim : std::uint8_t {
    listen,   // The caller listens there, and others should be able to find it.
    connect,  // Nothing listens there on this machine.
    map,      // The caller maps a shared file for writing.
    // These give `interrupted` while another machine has the lock. After success the host notes TriedLock.
    read_lock,  // By flock, on a shared folder. No file server keeps such a lock.
    write_lock,
    database,  // A shared file whose users must all be on one machine. The caller goes there if it can.
    // A record lock that keeps all others out of a stream, for which no kernel has one file. The first gives
    // `interrupted` while another process has it. The second waits for the caller's output, unless it
    // `only_asks`.
    stream_lock,
    stream_unlock,
  };
  Aim aim = Aim::listen;
  Thing thing;
  bool only_reads = false;         // For a mapping that is not writable yet.
  bool cannot_move = false;        // For a mapping of a file that it has locked.
  bool only_asks = false;          // The caller is not to be moved for the answer, or taken to hold the lock.
  bool waits_its_turn = false;     // For a lock, of which it holds none in that file.
  std::optional<FileNumber> file;  // For a folder, a mapped file, or a socket on a shared path.
  std::uint64_t stream = 0;        // An agent's key. The daemon puts the stream's name in `thing`.

  std::vector<std::string> names() const;  // The thing's own, and then the file's.
};

class Ties {
 public:
  static constexpr std::size_t most_things = 1 << 16, most_bytes = 32 << 20;

  // Relatives share one table until one of them changes it. Null if there are none.
  const std::shared_ptr<Things>& things() const { return things_; }
  // If there is no room for it, here or in `account`, the process is tied for good instead.
  void add(const Thing& thing, Bond bond, MemoryAccount& account);
  void remove(const Thing& thing, MemoryAccount& account);
  void share_things_of(const Ties& other);
  static std::size_t footprint(const Thing& thing);  // In a table, in bytes.

  Ties for_child(MemoryAccount& account) const;
  // Whether there is anything to look at or flush before it leaves.
  bool needs_care() const { return may_be_tied() || !surroundings.written.empty(); }
  // Some of the things may have ended since anybody looked.
  bool may_be_tied() const { return things_ != nullptr || surroundings.ties(); }
  // For the user. The first needs no look at the machine. Both are empty if there is no such reason.
  std::string certain_reason() const;
  std::string reason(Pid process) const;
  static std::string reason(const Thing& thing, const Bond& bond, Pid process);

  void write(Writer& out) const;
  void read(Reader& in);

  Surroundings surroundings;
  std::uint32_t size_when_swept = 0;

 private:
  Things& own_things(MemoryAccount& account);

  std::shared_ptr<Things> things_;
  std::shared_ptr<Charge> charge_;  // For the table. Null for one that has come in a message and not changed.
};

class Vproc;

// Callbacks may run before the calls return.
class TieKeeper {
 public:
  // Empty if nothing keeps the process here.
  using OnChecked = std::function<void(std::string reason)>;
  using OnSought = std::function<void(std::optional<Error>)>;

  virtual void note(Vproc& process, TieNews news) = 0;
  virtual void seek(Vproc& process, const Sought& sought, OnSought done) = 0;
  // False if the process can leave this machine with no `check` or `release`.
  virtual bool may_keep(const Vproc& process) const = 0;
  // Some process here has been given ties by the core: it has arrived with them, or inherited them.
  virtual void watch() = 0;
  // Looks whether the things that the process depends on are still there. The process may be running.
  virtual void check(Vproc& process, OnChecked done) = 0;
  // The last word, on a process that is frozen or has never run. It also flushes what the process wrote.
  virtual void release(Vproc& process, OnChecked done) = 0;
  // The process has ended. Gives what it leaves to its parent.
  virtual void bequeath(Vproc& process, std::function<void()> done) = 0;
  // The process is being reported without waiting for that. Calls `told` within a second, when its things
  // have been passed on or named in a notice.
  virtual void hurry(Pid process, std::function<void()> told) = 0;

 protected:
  ~TieKeeper() = default;
};

// An ended process's offer of things that are on `machine`. An heir on that machine takes on the ties.
struct Bequest {
  std::string machine;
  Things things;
};

}  // namespace vproc
