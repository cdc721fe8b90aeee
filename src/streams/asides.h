// The parts of long writes that have been sent ahead of them: see RestOfWrite.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/timers.h"

namespace vproc {

class Asides {
 public:
  // A rest that has a gap, or that has been left for a minute, is dropped.
  void add(std::uint64_t id, std::uint64_t offset, std::string_view data, Instant now) {
    std::string bytes = take(id);
    std::erase_if(rests_,
                  [now](const auto& entry) { return now - entry.second.added > std::chrono::minutes(1); });
    if (bytes.size() < offset) return;
    bytes.resize(offset);
    rests_[id] = {std::move(bytes.append(data)), now};
  }

  std::string take(std::uint64_t id) {
    auto entry = rests_.extract(id);
    return entry ? std::move(entry.mapped().bytes) : std::string();
  }

 private:
  struct Rest {
    std::string bytes;
    Instant added;
  };
  std::map<std::uint64_t, Rest> rests_;
};

}  // namespace vproc
