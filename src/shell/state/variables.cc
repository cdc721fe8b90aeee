#include "shell/state/variables.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <bit>
#include "shell/state/scales.h"

namespace vproc::shell {
namespace {

constexpr std::size_t max_unindexed = 12;
constexpr std::size_t max_variables = 2'000'000;  // So that one step can copy or index them all.
// A fork copies up to this many small variables. With more, they go to the frozen layer first.
constexpr std::size_t max_copied = 24;
// Longer values are never frozen, so that a child that does not need them can leave them behind.
constexpr std::size_t max_small = 128;

bool is_small(const Variable& variable) { return variable.value.size() <= max_small; }

// Blanks and zeros can make a number of any length.
bool may_be_number(const Variable& variable) {
  if (is_small(variable)) return true;
  const absl::string_view start = absl::StripAsciiWhitespace({variable.value.view().data(), max_small});
  return start.find_first_not_of("+-0123456789abcdefABCDEFxX") == absl::string_view::npos;
}

std::shared_ptr<const Environment> intern(std::string_view identity, Interner<Environment>& environments) {
  return environments.intern(identity, [&] { return Environment::from(identity); });
}

// Empty unless they have the same names, so that nothing of `base` shows that `wanted` lacks, and few other
// values.
std::optional<VariableTable> differences(const VariableTable& wanted, const Environment& base) {
  constexpr std::size_t most = 8;
  if (wanted.entries().size() != base.size()) return std::nullopt;
  VariableTable changed;
  for (const Variable& variable : wanted.entries()) {
    const Variable* known = base.find(variable.name, variable.hash);
    if (known == nullptr || known->exported != variable.exported) return std::nullopt;
    if (known->value == variable.value.view()) continue;
    // A subshell may leave behind a variable that is not exported, but never one of the environment.
    if (changed.entries().size() == most || !variable.exported) return std::nullopt;
    changed.add(variable);
  }
  return changed;
}

}  // namespace

const Variable* VariableTable::find(std::string_view name, std::uint32_t hash) const {
  if (slots_ == nullptr) {
    for (const Variable& entry : entries_) {
      if (entry.hash == hash && entry.name == name) return &entry;
    }
    return nullptr;
  }
  const std::vector<std::uint32_t>& slots = *slots_;
  for (std::size_t at = first_slot(name, hash); slots[at &= slots.size() - 1] != 0; ++at) {
    const Variable& entry = entries_[slots[at] - 1];
    if (entry.hash == hash && entry.name == name) return &entry;
  }
  return nullptr;
}

Variable& VariableTable::add(Variable variable) {
  if (entries_.empty()) entries_.reserve(4);  // One allocation does for most children.
  entries_.push_back(std::move(variable));
  const auto count = static_cast<std::uint32_t>(entries_.size());
  if (slots_ != nullptr && 2 * std::size_t{count} <= slots_->size()) {
    index(count);
  } else if (count > max_unindexed) {
    slots_ = std::make_unique<std::vector<std::uint32_t>>(4 * std::bit_floor(count));
    for (std::uint32_t position = 1; position <= count; ++position) index(position);
  }
  return entries_.back();
}

std::size_t VariableTable::first_slot(std::string_view name, std::uint32_t hash) const {
  return hash_for_table(name, hash, slots_->size());
}

void VariableTable::index(std::uint32_t position) {
  std::vector<std::uint32_t>& slots = *slots_;
  const Variable& entry = entries_[position - 1];
  std::size_t at = first_slot(entry.name, entry.hash);
  while (slots[at &= slots.size() - 1] != 0) ++at;
  slots[at] = position;
}

VariableTable VariableTable::copy() const {
  VariableTable other;
  other.entries_ = entries_;
  if (slots_ != nullptr) other.slots_ = std::make_unique<std::vector<std::uint32_t>>(*slots_);
  return other;
}

void VariableTable::put(Variable variable) {
  if (Variable* entry = find(variable.name, variable.hash)) {
    *entry = std::move(variable);
  } else {
    add(std::move(variable));
  }
}

void VariableTable::read(Reader& in) {
  for (std::size_t left = in.length(); left > 0 && in.ok(); --left) {
    auto variable = in.take<Variable>();
    if (variable.hash != hash_of(variable.name)) in.reject();
    put(std::move(variable));
  }
}

Variables::Variables(const VariableTable& initial, Interner<Environment>& environments,
                     RecentEnvironments& recent) {
  for (auto candidate = recent.begin(); candidate != recent.end(); ++candidate) {
    environment_ = candidate->lock();
    std::optional<VariableTable> changed = environment_ ? differences(initial, *environment_) : std::nullopt;
    if (!changed) continue;
    own_ = std::move(*changed);
    std::rotate(recent.begin(), candidate, candidate + 1);
    return;
  }
  environment_ = intern(Environment::identity_of(initial.entries()), environments);
  std::shift_right(recent.begin(), recent.end(), 1);
  recent.front() = environment_;
}

const Variable* Variables::find(std::string_view name, std::uint32_t hash) const {
  const Variable* variable = own_.find(name, hash);
  return variable != nullptr ? variable : find_inherited(name, hash);
}

const Variable* Variables::find_inherited(std::string_view name, std::uint32_t hash) const {
  const Variable* variable = frozen_ != nullptr ? frozen_->table.find(name, hash) : nullptr;
  return variable != nullptr ? variable : environment_->find(name, hash);
}

Variable Variables::copy_of(const Name& name) const {
  const Variable* variable = find(name);
  return variable != nullptr ? *variable : Variable{.name = name.text, .hash = name.hash};
}

Variable& Variables::modify(const Name& name) {
  if (Variable* variable = own_.find(name.text, name.hash)) return *variable;
  if (own_.entries().size() >= 256 && std::has_single_bit(own_.entries().size())) drop_unset();
  const bool is_full =
      own_.entries().size() + (frozen_ != nullptr ? frozen_->table.entries().size() : 0) >= max_variables;
  if (is_full && find_inherited(name.text, name.hash) == nullptr) {
    raise_error("Out of space: a shell may have {} variables", max_variables);
  }
  return own_.add(copy_of(name));
}

// Only when it frees a good part of the table, or the next new name would bring us here again.
void Variables::drop_unset() {
  const auto is_useless = [&](const Variable& variable) {
    return !variable.is_set && !variable.has_attributes() &&
           find_inherited(variable.name, variable.hash) == nullptr;
  };
  if (2 * std::ranges::count_if(own_.entries(), is_useless) < std::ssize(own_.entries())) return;
  VariableTable kept;
  for (const Variable& variable : own_.entries()) {
    if (!is_useless(variable)) kept.add(variable);
  }
  own_ = std::move(kept);
}

std::vector<const Variable*> Variables::sorted(bool Variable::*attribute, Effort& effort) const {
  std::vector<const Variable*> visible = environment_->all();
  for (const VariableTable* layer : {&own_, frozen_ != nullptr ? &frozen_->table : nullptr}) {
    if (layer == nullptr) continue;
    for (const Variable& variable : layer->entries()) visible.push_back(&variable);
  }
  effort.add(visible.size() / 4);
  std::erase_if(visible, [&](const Variable* variable) { return !(variable->*attribute); });
  for (const Variable* variable : visible) effort.add(12 + variable->name.size() / 16);
  std::erase_if(visible,
                [&](const Variable* variable) { return find(variable->name, variable->hash) != variable; });
  std::ranges::sort(visible, {}, [](const Variable* variable) { return variable->name.view(); });
  return visible;
}

void Variables::freeze() {
  auto frozen = std::make_shared<FrozenVariables>();
  if (frozen_ != nullptr) frozen->table = frozen_->table.copy();
  VariableTable large;
  for (const Variable& variable : own_.entries()) (is_small(variable) ? frozen->table : large).put(variable);
  frozen_ = std::move(frozen);
  own_ = std::move(large);
}

Variables Variables::fork(const Needs& needs, Effort& effort) {
  effort.add(2 * own_.entries().size());
  if (own_.entries().size() > max_copied &&
      static_cast<std::size_t>(std::ranges::count_if(own_.entries(), is_small)) > max_copied) {
    if (frozen_ != nullptr) effort.add(frozen_->table.entries().size());
    freeze();
  }
  Variables child;
  child.environment_ = environment_;
  child.frozen_ = frozen_;
  for (const Variable& variable : own_.entries()) {
    if (needs.everything || variable.has_attributes() ||
        std::ranges::binary_search(needs.hashes, variable.hash) ||
        (needs.numbers && may_be_number(variable))) {
      child.own_.add(variable);
    } else if (needs.numbers || find_inherited(variable.name, variable.hash) != nullptr) {
      // The name must stay as far from a number as it was, and must not uncover an exported variable.
      child.own_.add({variable.name, Text("(not inherited)"), variable.hash, variable.is_set});
    }
  }
  return child;
}

void Variables::weigh(Scales& scales) const {
  scales.add(own_.entries());
  scales.add(frozen_);
  scales.add(environment_);
}

void Variables::write(Writer& out) const {
  out.shared(environment_, [&](const Environment& environment) { out(environment.identity); });
  out.shared(frozen_, [&](const FrozenVariables& frozen) { out(frozen.table); });
  out(own_);
}

void Variables::read(Reader& in, Interner<Environment>& environments) {
  environment_ =
      in.shared<const Environment>([&] { return intern(in.take<std::string_view>(), environments); });
  frozen_ = in.shared<const FrozenVariables>(
      [&] { return std::make_shared<FrozenVariables>(FrozenVariables{in.take<VariableTable>()}); });
  in(own_);
  if (environment_ == nullptr) in.reject();
}

}  // namespace vproc::shell
