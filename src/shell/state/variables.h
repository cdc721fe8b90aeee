// A shell's variables, in three layers, so that a fork copies only the few that have changed lately.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "shell/effort.h"
#include "shell/interner.h"
#include "shell/shared_charge.h"
#include "shell/state/environment.h"

namespace vproc::shell {

class Scales;

class VariableTable {
 public:
  const Variable* find(std::string_view name, std::uint32_t hash) const;
  Variable* find(std::string_view name, std::uint32_t hash) {
    return const_cast<Variable*>(std::as_const(*this).find(name, hash));
  }
  Variable& add(Variable variable);  // Which must not be there yet.
  void put(Variable variable);
  VariableTable copy() const;
  std::span<const Variable> entries() const { return entries_; }

  void write(Writer& out) const { out(entries_); }
  void read(Reader& in);

 private:
  std::size_t first_slot(std::string_view name, std::uint32_t hash) const;
  void index(std::uint32_t position);

  std::vector<Variable> entries_;
  // Open addressing over positions counted from 1. A small table has none, and is searched in order.
  std::unique_ptr<std::vector<std::uint32_t>> slots_;
};

struct FrozenVariables {
  VariableTable table;
  SharedCharge charge;
};

// Which of its parent's variables a child could ever read. Those with attributes are always kept.
struct Needs {
  bool everything = true;
  bool arguments = true;  // $1 and the rest.
  bool numbers = false;
  std::vector<std::uint32_t> hashes;  // Sorted.
};

// Those that shells were last started with, the latest first. A new shell whose variables differ from one of
// them in only a few values shares it, so that a variable for each frame does not copy all the others.
using RecentEnvironments = std::array<std::weak_ptr<const Environment>, 16>;

class Variables {
 public:
  Variables() = default;
  Variables(const VariableTable& initial, Interner<Environment>& environments, RecentEnvironments& recent);

  // Null, or an entry that may be unset. Pointers last until the next call that is not const.
  const Variable* find(const Name& name) const { return find(name.text, name.hash); }
  const Text* value(const Name& name) const {
    const Variable* variable = find(name);
    return variable != nullptr && variable->is_set ? &variable->value : nullptr;
  }
  Variable& modify(const Name& name);
  Variable copy_of(const Name& name) const;
  void put(Variable variable) { own_.put(std::move(variable)); }
  // Those that have the attribute, in order of name.
  std::vector<const Variable*> sorted(bool Variable::*attribute, Effort& effort) const;

  Variables fork(const Needs& needs, Effort& effort);
  void weigh(Scales& scales) const;

  void write(Writer& out) const;
  void read(Reader& in, Interner<Environment>& environments);

 private:
  const Variable* find(std::string_view name, std::uint32_t hash) const;
  const Variable* find_inherited(std::string_view name, std::uint32_t hash) const;
  void freeze();
  void drop_unset();

  // An entry hides those of the same name above it.
  std::shared_ptr<const Environment> environment_;
  std::shared_ptr<const FrozenVariables> frozen_;
  VariableTable own_;
};

}  // namespace vproc::shell
