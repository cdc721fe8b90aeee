// A parent's record of its children. It moves with the parent, so wait is always local. Once an exit is
// recorded here the zombie belongs to this table, which alone answers for it.
#pragma once

#include <absl/container/btree_map.h>

#include "vproc/process/pvproc.h"

namespace vproc {

struct Presence;

struct Child {
  Pid pid;
  Pgid pgid;
  Sid sid;
  Whereabouts where;
  std::uint32_t version = 0;  // Of its last report.
  std::uint32_t changes = 0;
  std::optional<Status> news;  // What wait has yet to return.
  std::uint64_t news_order = 0;

  bool is_zombie() const { return news && news->is_final(); }
};

class ChildTable {
 public:
  struct Entry {
    Child child;
    Presence* group;  // Held, so that no ID that the entry names can be reused.
    Presence* session;
    bool regrouped = false;  // Since the table came to this node.
  };

  Entry* find(std::uint32_t number);
  Entry& add(const Entry& entry);
  void remove(Entry& entry);
  void set_news(Entry& entry, std::optional<Status> news);

  // The child with the oldest news that `what` asks for; null if none has any; an error if none fits.
  Result<Entry*> select(const WaitFor& what);

  auto& entries() { return entries_; }
  const auto& entries() const { return entries_; }

  absl::btree_map<std::uint32_t, Usage> usage;  // Of the zombies that used anything.

 private:
  absl::btree_map<std::uint32_t, Entry> entries_;
  absl::btree_map<std::uint64_t, std::uint32_t> with_news_;
};

}  // namespace vproc
