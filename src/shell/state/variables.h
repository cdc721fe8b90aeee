// A shell's variables, in three layers, so that a fork copies only the few that have changed lately.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "shell/interner.h"
#include "shell/state/environment.h"

namespace vproc::shell {

// One holder's share of an object's memory. Among many holders it is not worth the time to measure.
template <class T, class Measure>
std::size_t share_of(const std::shared_ptr<T>& shared, Measure measure) {
  constexpr long many = 16;
  return shared != nullptr && shared.use_count() < many ? measure(*shared) / shared.use_count() : 0;
}

class VariableTable {
 public:
  const Variable* find(std::string_view name, std::uint32_t hash) const;
  Variable* find(std::string_view name, std::uint32_t hash) {
    return const_cast<Variable*>(std::as_const(*this).find(name, hash));
  }
  Variable& add(Variable variable);  // Which must not be there yet.
  void put(Variable variable);
  std::span<const Variable> entries() const { return entries_; }

  void write(Writer& out) const { out(entries_); }
  void read(Reader& in);

 private:
  void index(std::uint32_t position);

  std::vector<Variable> entries_;
  // Open addressing over positions counted from 1. A small table has none, and is searched in order.
  std::unique_ptr<std::vector<std::uint32_t>> slots_;
};

// Which of its parent's variables a child could ever read. Those with attributes are always kept.
struct Needs {
  bool everything = true;
  bool arguments = true;  // $1 and the rest.
  bool numbers = false;
  std::vector<std::uint32_t> hashes;  // Sorted.
};

class Variables {
 public:
  Variables() = default;
  Variables(const VariableTable& initial, Interner<Environment>& environments);

  // Null, or an entry that may be unset. Pointers last until the next call that is not const.
  const Variable* find(const Name& name) const { return find(name.text, name.hash); }
  const Text* value(const Name& name) const {
    const Variable* variable = find(name);
    return variable != nullptr && variable->is_set ? &variable->value : nullptr;
  }
  Variable& modify(const Name& name);
  Variable copy_of(const Name& name) const;
  void put(Variable variable) { own_.put(std::move(variable)); }
  std::vector<const Variable*> sorted() const;

  Variables fork(const Needs& needs);
  std::size_t footprint() const;

  void write(Writer& out) const;
  void read(Reader& in, Interner<Environment>& environments);

 private:
  const Variable* find(std::string_view name, std::uint32_t hash) const;
  const Variable* find_inherited(std::string_view name, std::uint32_t hash) const;
  void freeze();
  void drop_unset();

  // An entry hides those of the same name above it.
  std::shared_ptr<const Environment> environment_;
  std::shared_ptr<const VariableTable> frozen_;
  VariableTable own_;
};

}  // namespace vproc::shell
