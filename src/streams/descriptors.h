// Open streams, and the table that gives them numbers in a process.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/wire.h"

namespace vproc {

// What Unix calls an open file description. Every holder on a node shares one object, and the node
// closes its share of the stream when the last reference goes.
class Description {
 public:
  enum class Kind : std::uint8_t { null, pipe, file, client, withheld };  // See Streams::withheld_input.

  Kind kind() const { return kind_; }
  // Whether it takes a FileCall, if it has these S_IFMT bits.
  bool has_path(std::uint32_t type) const { return kind_ == Kind::file || S_ISREG(type); }
  bool is_readable() const { return readable_; }
  bool is_writable() const { return writable_; }
  bool is_terminal() const { return terminal_; }
  // From then on, no real program that starts on this node is lent its kernel descriptor, whose use is not
  // seen.
  void keep_count() { is_counted_ = true; }
  bool is_counted() const { return is_counted_; }
  // Likewise, on every node that it goes to from here.
  void keep_count_everywhere() { is_counted_ = is_counted_everywhere_ = true; }
  bool is_counted_everywhere() const { return is_counted_everywhere_; }

 protected:
  Description(Kind kind, bool readable, bool writable, bool terminal)
      : kind_(kind), readable_(readable), writable_(writable), terminal_(terminal) {}
  ~Description() = default;

 private:
  Kind kind_;
  bool readable_, writable_, terminal_;
  bool is_counted_ = false, is_counted_everywhere_ = false;
};

using Stream = std::shared_ptr<Description>;

// Copying is cheap: copies share their entries until one of them changes. Streams saves and restores it.
class Descriptors {
 public:
  struct Entry {
    int fd = 0;
    Stream stream;
    bool operator==(const Entry&) const = default;
  };

  const Stream& get(int fd) const;  // Null if it is closed.
  void set(int fd, Stream stream);  // A null stream closes it.
  // Like set, for a copy just made for a child: the siblings that do the same go on sharing one table.
  void set_like_siblings(int fd, Stream stream);
  void close(int fd) { set(fd, nullptr); }
  void close_all() { table_.reset(); }
  std::span<const Entry> entries() const;  // In order of fd.

 private:
  friend class Streams;
  struct Table {
    std::vector<Entry> entries;
    std::weak_ptr<Table> last_variant;  // Only a guess: either table may have changed since.
  };
  std::vector<Entry>& own_entries();

  std::shared_ptr<Table> table_;
};

}  // namespace vproc
