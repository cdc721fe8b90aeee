// Gives the calling thread most of a core, however many ordinary threads want it. Its children inherit
// nothing.
#pragma once

namespace vproc::os {

class Favour {
 public:
  // It does nothing without the right to raise a priority, or if the user has chosen a niceness.
  void set(bool is_wanted);

 private:
  bool is_held_ = false;
};

}  // namespace vproc::os
