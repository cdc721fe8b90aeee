// The robust mutexes that a stopped thread holds. When a thread ends, the kernel marks those that bear its
// real ID as abandoned, and wakes a waiter. They bear the ID that the program knows, so we change it just
// before.
#pragma once

#include <vector>

#include "native/trace/tracee.h"

namespace vproc::native {

class RobustList {
 public:
  RobustList(const Tracee& tracee, std::uint32_t id);

  // Whether the thread is in the middle of locking the robust mutex that has this word.
  static bool is_taking(const Tracee& tracee, Address word);

  bool is_empty() const { return owned_.empty() && pi_links_.empty(); }
  const std::vector<Address>& owned() const { return owned_; }
  void show_to_kernel() const;
  // For a thread that lives on after all.
  void take_back() const;

 private:
  Address follow(Address link, long word_offset);
  void set_owner(std::uint32_t owner) const;

  const Tracee& tracee_;
  std::uint32_t id_;
  std::vector<Address> owned_;  // The mutexes' words.
  // The pointers whose lowest bit says that their mutex inherits priority. The kernel wakes no plain waiter
  // of such a mutex, and ours are all plain.
  std::vector<Address> pi_links_;
};

}  // namespace vproc::native
