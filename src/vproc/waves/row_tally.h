// All that a listing has found so far, on the node that was asked for it. It may have millions of rows, so
// nothing that is done to it takes time in proportion to what it already holds.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <boost/container/deque.hpp>

#include "vproc/waves/findings.h"

namespace vproc {

class RowTally {
 public:
  // Of the rows of one number it keeps the first. A process that moved or exited was seen more than once.
  void add(ListFindings&& found);
  void add(ProcessRow&& row);
  void remove(Pid pid);

  ProcessRow* row_of(Pid pid);
  bool has_row_for(std::uint32_t number) const { return places_.contains(number); }
  bool is_listed_alive(Pid pid);
  // A lost process is reported before its children hear of it.
  bool may_be_orphans(const ListFindings::Siblings& children, bool has_seen_loss);

  std::size_t size() const { return places_.size(); }
  ProcessRow take_lowest();
  // Frees one entry, once every row has been taken. False if none is left.
  bool shed_one();

  // As in ListFindings.
  boost::container::deque<ListFindings::Siblings> siblings;
  boost::container::deque<ListFindings::Wards> wards;
  absl::btree_map<Pid, ListFindings::Wards::Ward> ended;
  absl::btree_set<Pid> finished;

 private:
  boost::container::deque<ProcessRow> rows_;
  absl::btree_map<std::uint32_t, std::uint32_t> places_;  // In `rows_`, by number.
};

}  // namespace vproc
