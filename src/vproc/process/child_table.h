// A parent's record of its children. It moves with the parent, so wait is always local. Once an exit is
// recorded here the zombie belongs to this table, which alone answers for it.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <boost/intrusive/list.hpp>

#include "link/node_set.h"
#include "vproc/process/pvproc.h"

namespace vproc {

struct Presence;
class Resident;

struct Child {
  Pid pid;
  Pgid pgid;
  Sid sid;
  Whereabouts where;
  std::uint32_t version = 0;  // Of its last report.
  std::uint32_t changes = 0;
  std::optional<Status> news;  // What wait has yet to return.
  std::uint64_t news_order = 0;
  std::uint64_t regrouped_by = 0;  // These two are as in its pvproc, once it is a zombie.
  bool has_execed = false;
  bool shares_stop = false;  // Of its news: see Waited.
  std::uint8_t exit_signal = SIGCHLD;
  std::uint32_t thread = 0;  // As in ForkOptions.
  Duration born{};
  bool has_deposits = false;  // As a zombie: some subreaper may still have one.
  bool may_have_changed_room = false;
  bool leads_to_need = false;  // It has asked for room, or has waited for a process that did.
  bool is_need = false;        // As in a report.

  bool is_clone() const { return exit_signal != SIGCHLD && !has_execed; }  // An exec resets the signal.
  bool is_zombie() const { return news && news->is_final(); }
  bool stands_for_need() const { return is_need || leads_to_need; }
};

// Each step takes constant time. To find an entry by its number, ask ChildTables.
class ChildTable {
 public:
  struct Entry {
    Child child;
    Resident* parent;
    Presence* group;  // Held, so that no ID that the entry names can be reused.
    Presence* session;
    bool regrouped = false;  // Since the table came to this node.
    boost::intrusive::list_member_hook<> sibling, with_news;
  };

  ~ChildTable();

  Entry& add(const Entry& entry);
  void remove(Entry& entry);
  void set_news(Entry& entry, std::optional<Status> news);
  // After adding entries that came with news.
  void sort_news();
  void note_need(Entry& entry);
  bool leads_to_need() const { return leading_to_needs_ != 0; }

  // The child with news that `what` asks for: the oldest, or `named` if it asks for one by number. Null if
  // none has any; an error if none fits.
  Result<Entry*> select(const WaitFor& what, Entry* named);

  NodeSet nodes_of_living() const;

  // In order of birth.
  auto& entries() { return entries_; }
  const auto& entries() const { return entries_; }

  absl::btree_map<std::uint32_t, Usage> usage;  // Of the zombies that used anything.

 private:
  using Hook = boost::intrusive::list_member_hook<>;
  template <Hook Entry::*hook>
  using List = boost::intrusive::list<Entry, boost::intrusive::member_hook<Entry, Hook, hook>>;

  List<&Entry::sibling> entries_;  // Owns them.
  // Exits, stops and continues, so that a wait passes over no news of a kind that it does not want.
  std::array<List<&Entry::with_news>, 3> with_news_;
  std::uint32_t leading_to_needs_ = 0;
};

}  // namespace vproc
