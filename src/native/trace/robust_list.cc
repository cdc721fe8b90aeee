#include "native/trace/robust_list.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <set>

namespace vproc::native {
namespace {

constexpr Address pi_bit = 1;

Address head_of(const Tracee& tracee) {
  Address head = 0;
  std::size_t size = 0;
  return syscall(SYS_get_robust_list, tracee.tid(), &head, &size) == 0 ? head : 0;
}

}  // namespace

RobustList::RobustList(const Tracee& tracee, std::uint32_t id) : tracee_(tracee), id_(id) {
  const Address head = head_of(tracee);
  if (head == 0) return;
  const robust_list_head start = tracee.load<robust_list_head>(head).value_or(robust_list_head{});
  if (std::bit_cast<Address>(start.list.next) == head && start.list_op_pending == nullptr) return;
  const long word_offset = start.futex_offset;
  follow(head + offsetof(robust_list_head, list_op_pending), word_offset);
  Address link = head;
  std::set<Address> visited;  // A program's list may run in a circle that misses its head.
  while (link != 0 && visited.size() < ROBUST_LIST_LIMIT && visited.insert(link).second) {
    if ((tracee.load<Address>(link).value_or(0) & ~pi_bit) == head) return;
    link = follow(link, word_offset);
  }
}

bool RobustList::is_taking(const Tracee& tracee, Address word) {
  const auto head = tracee.load<robust_list_head>(head_of(tracee));
  return head && (std::bit_cast<Address>(head->list_op_pending) & ~pi_bit) + head->futex_offset == word;
}

// Notes the mutex that the pointer at `link` leads to, and returns the address of that mutex's own link.
Address RobustList::follow(Address link, long word_offset) {
  const Address pointer = tracee_.load<Address>(link).value_or(0);
  const Address entry = pointer & ~pi_bit;
  if (entry == 0) return 0;
  if (entry != pointer) pi_links_.push_back(link);
  const Address word = entry + word_offset;
  if ((tracee_.load<std::uint32_t>(word).value_or(0) & FUTEX_TID_MASK) == id_) owned_.push_back(word);
  return entry;
}

void RobustList::show_to_kernel() const {
  set_owner(tracee_.tid());
  for (const Address link : pi_links_) tracee_.store(link, tracee_.load<Address>(link).value_or(0) & ~pi_bit);
}

void RobustList::take_back() const {
  set_owner(id_);
  for (const Address link : pi_links_) tracee_.store(link, tracee_.load<Address>(link).value_or(0) | pi_bit);
}

// Others may set the bit for waiters at any moment, and can change nothing else. So it is set regardless.
void RobustList::set_owner(std::uint32_t owner) const {
  for (const Address word : owned_) {
    const std::uint32_t died = tracee_.load<std::uint32_t>(word).value_or(0) & FUTEX_OWNER_DIED;
    tracee_.store<std::uint32_t>(word, FUTEX_WAITERS | died | owner);
  }
}

}  // namespace vproc::native
