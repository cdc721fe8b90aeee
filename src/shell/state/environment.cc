#include "shell/state/environment.h"

namespace vproc::shell {
namespace {

struct Encoded {
  std::string_view name, value;
  bool exported = false;
};

}  // namespace

std::string Environment::identity_of(std::span<const Variable> variables) {
  std::string identity;
  Writer out(identity);
  out(variables.size());
  for (const Variable& variable : variables) out(Encoded{variable.name, variable.value, variable.exported});
  return identity;
}

std::shared_ptr<const Environment> Environment::from(std::string_view identity) {
  Reader in(identity);
  const std::size_t count = in.length();
  auto environment = std::make_shared<Environment>();
  std::vector<Slot>& slots = environment->slots_;
  slots.resize(2 * count + 1);
  for (std::size_t left = count; left > 0; --left) {
    const auto offset = static_cast<std::uint32_t>(identity.size() - in.rest().size());
    const std::string_view name = in.take<Encoded>().name;
    const std::uint32_t hash = hash_of(name);
    if (!in.ok()) return nullptr;
    std::size_t at = environment->first_slot(name, hash);
    while (slots[at].offset != 0) at = environment->next_slot(at);
    slots[at] = {hash, offset};
  }
  if (!in.ok() || !in.rest().empty()) return nullptr;
  environment->identity = identity;
  return environment;
}

const Variable* Environment::find(std::string_view name, std::uint32_t hash) const {
  for (std::size_t at = first_slot(name, hash); slots_[at].offset != 0; at = next_slot(at)) {
    const Slot& slot = slots_[at];
    if (slot.hash != hash) continue;
    const Variable& variable = slot.decoded != nullptr ? *slot.decoded : decode(slot);
    if (variable.name == name) return &variable;
  }
  return nullptr;
}

std::vector<const Variable*> Environment::all() const {
  std::vector<const Variable*> variables;
  for (const Slot& slot : slots_) {
    if (slot.offset != 0) variables.push_back(slot.decoded != nullptr ? slot.decoded.get() : &decode(slot));
  }
  return variables;
}

const Variable& Environment::decode(const Slot& slot) const {
  const auto [name, value, exported] = Reader(std::string_view(identity).substr(slot.offset)).take<Encoded>();
  slot.decoded =
      std::make_unique<const Variable>(Variable{Text(name), Text(value), slot.hash, true, exported});
  return *slot.decoded;
}

}  // namespace vproc::shell
