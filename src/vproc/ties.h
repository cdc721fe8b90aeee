// A tie is a reason why a process must stay on its machine. The core keeps each process's ties in its pvproc,
// and consults a TieKeeper before the process leaves the machine or is reported to have ended. src/ties has
// the rules, and docs/machines.md explains them.
#pragma once

#include <algorithm>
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

// Something that exists, or works, on one machine only.
struct Thing {
  enum class Kind : std::uint8_t {
    file,  // A file, folder or link. This kind and the next three are named by their paths.
    fifo,
    semaphore,  // Of POSIX.
    socket,     // An abstract name begins with '@'.
    port,       // A TCP port that is listened on. This kind and the next three are named by their numbers.
    sysv_memory,
    sysv_semaphores,
    sysv_queue,
    queue,      // Of POSIX.
    countless,  // Stands for all the things that a full record had no room for.
  };
  Kind kind = Kind::file;
  std::string name;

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
    given,    // As an argument.
    open,     // An ancestor had it open at the fork.
    touched,  // It was there already, and was opened or made in a way that would have created it.
    made,     // Nothing had the name. Only such a thing is ever removed.
  };
  Use use = Use::given;
  bool whole = false;  // A folder, all of whose contents go with it.
  Pid owner;           // Who answers for it. Others have only inherited the tie.
  std::uint32_t version = 0;
  // On one machine it would have done away with an older one. A file was truncated or renamed onto, with no
  // look at it first; a folder was renamed, or removed before it was made.
  bool replaces = false;
  bool was_renamed = false;        // Onto this name, which leaves an older file's other names alone.
  bool was_missed = false;         // A folder that was made after a look for it, perhaps for one to remove.
  std::optional<Maker> maker;      // It is brought with these rights, or else the job's.
  std::int64_t head_start_ns = 0;  // Of a copy: how much older than it the first original is.

  bool is_left_by(Pid process) const { return owner == process && use >= Use::touched; }
  bool operator==(const Bond&) const = default;
};

using Things = std::map<Thing, Bond>;

// What a process is using at one moment, as its host sees it.
struct Surroundings {
  std::string directory;             // Empty unless it is in a local place.
  std::vector<Thing> open;           // Local things that have names,
  std::vector<std::string> deleted;  // and local files that have lost theirs.
  std::vector<std::string> given;    // Local paths among the arguments of a shell that has not read them yet.
  std::vector<std::string> written;  // Shared files, which must be flushed before it leaves.

  bool ties() const { return !directory.empty() || !open.empty() || !deleted.empty() || !given.empty(); }
  bool empty() const { return !ties() && written.empty(); }
};

// What hosts tell, by Vproc::note.
struct Made {
  Thing thing;
  Bond::Use use = Bond::Use::made;
  bool whole = false;
  bool truncates = false, is_folder = false;
  std::optional<Maker> maker;
  std::string renamed_from;
};
// The process has found out what this machine has under a local name, where another may differ.
struct Looked {
  enum class How : std::uint8_t { found, missed, removed, listed, locked, made_folder, stood_in };
  std::string path;
  How how = How::found;
  std::string pattern;  // That a shell matches with the names in a folder.
  bool is_by_shell = false;
};
// The process waits for a partner in the open of a FIFO on a shared path.
struct OpeningFifo {
  std::string path;
};
// The part of a file that a record lock is on.
struct ByteRange {
  static constexpr std::uint64_t limit = std::uint64_t{1} << 63;
  std::uint64_t start = 0, end = limit;

  bool is_valid() const { return start < end && end <= limit; }
  ByteRange overlap(const ByteRange& other) const {
    return {std::max(start, other.start), std::min(end, other.end)};
  }
  std::int64_t length_for_fcntl() const { return end == limit ? 0 : static_cast<std::int64_t>(end - start); }
  auto operator<=>(const ByteRange&) const = default;
};
// The process has had its answer from the kernel, for a lock that it had claimed.
struct TriedLock {
  std::string path;
  std::optional<ByteRange> range;  // As it was sought.
};
struct Executed {
  std::vector<std::string> arguments, environment;
  bool is_parents_binary = false;
  std::string directory;  // Of a real program. A shell follows the links in its own paths.
};
using TieNews = std::variant<Surroundings, Made, Looked, OpeningFifo, TriedLock, Executed>;

// What hosts ask, by Vproc::seek. The call succeeds if the caller should go on where it is, and gives
// `interrupted` while the caller is being moved to the thing: it should then try its system call again.
struct Sought {
  enum class Aim : std::uint8_t {
    listen,   // The caller listens there, and others of its job should be able to find it.
    connect,  // Nothing listens there on this machine.
    create,   // This machine lacks the folder for a new file.
    share,    // The caller maps a shared file for writing. It `cannot_move` if it has locked that.
    lock,     // The caller is locking a later part of a local file, which other machines will not see.
    // These give `interrupted` while another machine has the lock. After success the host notes TriedLock.
    read_lock,  // On a file whose locks other machines do not see.
    write_lock,
    database,  // A shared file whose users must all be on one machine. The caller goes there if it can.
    // The rest are questions for the caller's home.
    find,    // This machine lacks a local name, which the caller's home may have.
    follow,  // An argument leads there through a link. The caller goes home, or else the files are compared.
    test,    // As `find`, for a call that only asks whether the name exists.
    describe,   // The same. A caller that cannot go home is told of a file or folder from before the job.
    unlink,     // As `find`. For such a caller, a file from before the job is removed there, and told of.
    overwrite,  // As `find`, for a program that does away with a file of that name whatever it holds.
    remove,     // The same, when that program removes it. If the caller cannot go home, that is done for it.
    clear,      // The caller has removed or renamed a file here, which may have been meant to replace home's.
    // A name on the way to a file is that of `owner`, who may have put it there in place of the one at home.
    // These may also give `not_permitted`, or `unavailable` if home cannot tell.
    use,
    run,  // The same, for a program.
  };
  Aim aim = Aim::listen;
  Thing thing;
  std::uint32_t owner = 0;
  bool cannot_move = false;  // As between a vfork and an exec.
  bool only_asks = false;  // The caller is not to be moved for the answer, or taken to hold the lock. Nothing
                           // is removed for it.
  std::optional<ByteRange> range;  // Of a record lock on a shared file.
  bool only_of_own_job = false;    // For one that only asks about a lock.
  bool waits_its_turn = false;     // For a lock, of which it holds none in that file.
};

// One of the user's own.
struct FileAtHome {
  std::uint32_t mode = 0, gid = 0;
  std::uint64_t size = 0, inode = 0;
  std::int64_t modified_ns = 0;
  std::string acl, default_acl;  // As their extended attributes have them.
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
  bool is_half_full() const;
  static std::size_t footprint(const Thing& thing);  // In a table, in bytes.

  Ties for_child(MemoryAccount& account) const;
  void leave_machine();
  // Whether there is anything to look at or flush before it leaves.
  bool needs_care() const { return may_be_tied() || !surroundings.written.empty() || !unfollowed.empty(); }
  // Some of the things may have ended since anybody looked.
  bool may_be_tied() const { return things_ != nullptr || surroundings.ties() || !awaited.empty(); }
  // For the user. The first needs no look at the machine. Both are empty if there is no such reason.
  std::string certain_reason() const;
  std::string reason(Pid process) const;
  static std::string reason(const Thing& thing, const Bond& bond, Pid process);

  void write(Writer& out) const;
  void read(Reader& in);

  Surroundings surroundings;
  std::vector<Pid> awaited;  // Children whose things are being brought here.
  // Paths among its arguments that seem shared, and may lead through a link into a local place. They are
  // followed before it first leaves.
  std::vector<std::string> unfollowed;
  // The machine whose older local files the process means. If empty, that is where its job began.
  std::string home;
  bool cannot_go_home = false;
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

  virtual void note(Vproc& process, TieNews news) = 0;
  virtual void seek(Vproc& process, const Sought& sought, std::function<void(bool is_moving)> done) = 0;
  // For the questions to its home.
  using OnFound = std::function<void(std::optional<Error>, std::optional<FileAtHome>)>;
  virtual void inquire(Vproc& process, const Sought& sought, OnFound done) = 0;
  // Some process here has been given ties by the core: it has arrived with them, or inherited them.
  virtual void watch() = 0;
  // Looks whether the things that the process depends on are still there. The process may be running.
  virtual void check(Vproc& process, OnChecked done) = 0;
  // The last word, on a process that is frozen or has never run. It also flushes what the process wrote.
  virtual void release(Vproc& process, OnChecked done) = 0;
  // The process has ended. Gives what it leaves to its parent.
  virtual void bequeath(Vproc& process, std::function<void()> done) = 0;
  // The process is being reported without waiting for that. Calls `told` within a second, when its things
  // have been brought or named in a notice.
  virtual void hurry(Pid process, std::function<void()> told) = 0;

 protected:
  ~TieKeeper() = default;
};

// An ended child's offer of things that are on `machine`. A parent on that machine takes on the ties. One
// that is elsewhere stays where it is, if asked to, until the child's next offer or its exit report.
struct Bequest {
  Pid child;
  std::string machine;
  Things things;
  bool asks_to_stay = false;
};

}  // namespace vproc
