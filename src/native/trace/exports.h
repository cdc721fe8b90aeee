// The names that a traced program exports.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "native/trace/tracee.h"

namespace vproc::native {

template <class T>
T part_of(std::string_view file, std::uint64_t at) {
  T part{};
  file.substr(std::min(at, file.size())).copy(reinterpret_cast<char*>(&part), sizeof part);
  return part;
}

// The address, before relocation, of something that the program exports. 0 if there is none.
Address find_export(std::string_view program, std::string_view name);
Address entry_point_of(pid_t tid);

class Exports {
 public:
  explicit Exports(const Tracee& tracee);  // It reads the whole program, unless that is large.

  Address find(std::string_view name) const;  // In the tracee's memory. 0 if there is none.

 private:
  std::string program_;
  Address entry_;
};

}  // namespace vproc::native
