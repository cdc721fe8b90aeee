// The variables that a shell starts with. Most are never read on most nodes, so they stay as they travel,
// encoded, and each is decoded when it is first looked up.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "shell/shared_charge.h"
#include "shell/state/variable.h"

namespace vproc::shell {

class Environment {
 public:
  // Their names must differ. All count as set, and only `exported` is kept of their attributes.
  static std::string identity_of(std::span<const Variable> variables);
  static std::shared_ptr<const Environment> from(std::string_view identity);  // Null if it is damaged.

  // Pointers last as long as the Environment.
  const Variable* find(std::string_view name, std::uint32_t hash) const;
  std::vector<const Variable*> all() const;
  std::size_t size() const { return slots_.size() / 2; }

  std::size_t footprint() const {
    return 2 * identity.size() + 48 * slots_.size();
  }  // Once it is all decoded.

  std::string identity;
  SharedCharge charge;

 private:
  struct Slot {
    std::uint32_t hash = 0;
    std::uint32_t offset = 0;  // In `identity`. 0 if the slot is free.
    mutable std::unique_ptr<const Variable> decoded;
  };
  // The product scatters names that differ only at their end, whose hashes begin alike.
  std::size_t first_slot(std::string_view name, std::uint32_t hash) const {
    return slots_.size() * (hash_for_table(name, hash, slots_.size()) * 2654435769U) >> 32;
  }
  std::size_t next_slot(std::size_t slot) const { return slot + 1 == slots_.size() ? 0 : slot + 1; }
  const Variable& decode(const Slot& slot) const;

  std::vector<Slot> slots_;  // Open addressing. At least one is free.
};

}  // namespace vproc::shell
