// Lends the lowest real-time priority to the process's first thread, if it has the right to.
#pragma once

#include <chrono>
#include <ctime>
#include <optional>

namespace vproc::os {

// One thread of a process may have one, and only that thread may use it.
class PriorityLoan {
 public:
  PriorityLoan();
  PriorityLoan(const PriorityLoan&) = delete;
  PriorityLoan& operator=(const PriorityLoan&) = delete;
  ~PriorityLoan();

  static void set(bool is_lent);
  // The loan is made after that time unless this is called again, though the caller is waiting for a lock.
  // The C library's locks pass no priority on. Zero cancels it.
  void lend_after(std::chrono::seconds limit);

 private:
  std::optional<timer_t> timer_;
};

}  // namespace vproc::os
