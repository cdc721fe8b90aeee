// One copy a node of the big immutable things that thousands of processes arrive with.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <memory>
#include <string_view>

namespace vproc::shell {

// A T is named by the hash of its `identity`, the bytes from which it can be made again.
template <class T>
class Interner {
 public:
  // `make` is called unless a T with this identity is still in use. It may return null.
  template <class Make>
  std::shared_ptr<const T> intern(std::string_view identity, Make make) {
    const std::uint64_t hash = XXH3_64bits(identity.data(), identity.size());
    if (const auto known = entries_.find(hash); known != entries_.end()) {
      std::shared_ptr<const T> object = known->second.lock();
      if (object != nullptr && object->identity == identity) return object;
    }
    if (entries_.size() >= sweep_at_) {
      absl::erase_if(entries_, [](const auto& entry) { return entry.second.expired(); });
      sweep_at_ = 2 * entries_.size() + 64;
    }
    std::shared_ptr<const T> object = make();
    entries_[hash] = object;
    return object;
  }

 private:
  absl::flat_hash_map<std::uint64_t, std::weak_ptr<const T>> entries_;
  std::size_t sweep_at_ = 64;
};

}  // namespace vproc::shell
