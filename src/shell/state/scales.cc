#include "shell/state/scales.h"

#include "base/callbacks.h"

namespace vproc::shell {

template <class T>
void Scales::add(const std::vector<T>& items) {
  own_ += items.capacity() * sizeof(T);
  for (const T& item : items) add(item);
}

template <class T>
void Scales::add_shared(const T* object, long holders) {
  constexpr long many = 16;
  if (object == nullptr || object->charge.weighing == weighing_) return;
  const SharedCharge& charge = object->charge;
  charge.weighing = weighing_;
  // Thousands of children must not each go through it. So it is weighed once for them, and by itself.
  const bool is_remembered = holders >= many;
  if (is_remembered && charge.reach != 0) {
    shared_ += charge.reach;
    return;
  }
  Scales part(account_, weighings_);
  if (!is_remembered) part.weighing_ = weighing_;
  part.add(*object);
  if (!charge.own.has_account()) charge.own = Charge(&account_);
  charge.own.set(part.own());
  if (is_remembered) charge.reach = part.reach();
  shared_ += part.reach();
  walked_ += part.walked();
}
template void Scales::add_shared(const FrozenVariables*, long);
template void Scales::add_shared(const Environment*, long);

void Scales::add(const Text& text) {
  constexpr std::size_t worth_sharing = 256;  // A smaller buffer counts for each of its holders.
  const std::size_t bytes = text.buffer_size();
  if (bytes < worth_sharing) {
    own_ += bytes;
  } else if (text.charge(account_, weighing_)) {
    shared_ += bytes;
  }
}

void Scales::add(const Variable& variable) {
  add(variable.name);
  add(variable.value);
}

void Scales::add(std::span<const Variable> variables) {
  own_ += 2 * variables.size_bytes();  // With the table's index and spare room.
  for (const Variable& variable : variables) add(variable);
}

void Scales::add(const Globbing::Field& field) {
  add(field.text);
  add(field.pattern);
}

void Scales::add(const Globbing::Branch& branch) {
  add(branch.path);
  add(branch.pattern);
}

void Scales::add(const Answer& answer) {
  add(answer.data);
  add(answer.names);
}

void Scales::add(const Settings& settings) {
  constexpr std::size_t bytes_per_entry = 96;
  add(settings.name);
  add(settings.scheduling);
  add(settings.folder.path);
  add(settings.folder.logical_path);
  if (settings.briefing.script) add(*settings.briefing.script);
  add(settings.briefing.input);
  add(settings.briefing.for_interpreter.or_blank().text);
  for (const auto& [name, value] : settings.aliases) own_ += bytes_per_entry + name.size() + value.size();
  for (const auto& [name, path] : settings.hashed) own_ += bytes_per_entry + name.size() + path.size();
}

void Scales::add(const Functions& functions) {
  for (const auto& [name, function] : functions.table()) {
    own_ += 2 * sizeof(Functions::Table::value_type) + name.size();
    add(function.code);
  }
}

void Scales::add(const std::unique_ptr<Scratch>& scratch) {
  if (scratch == nullptr) return;
  add(scratch->words);
  add(scratch->open.text);
  add(scratch->open.pattern);
  add(scratch->input);
  add(scratch->effects);
  add(scratch->answers);
  add(scratch->globbing.fields);
  add(scratch->globbing.branches);
}

void Scales::add(const Frame& frame) {
  std::visit(Overloaded{[&](const Input& input) {
                          add(input.text);
                          add(input.awaited);
                          add(input.back.to.code);
                        },
                        [&](const FunctionCall& call) {
                          add(call.back.to.code);
                          add(call.callers_arguments.all);
                          add(call.hidden);
                        },
                        [&](const Loop& loop) { add(loop.items); },
                        [&](const Scope& scope) { add(scope.variables); },
                        [&](const Handler& handler) { add(handler.interrupted); }},
             frame);
}

void Scales::add(const State& state) {
  add(state.frames);
  add(state.scratch);
  state.variables.weigh(*this);
  add(state.arguments.all);
  add(state.functions);
  add(state.settings);
  add(state.traps);
  if (state.jobs != nullptr) own_ += state.jobs->footprint();
  // The command under way is paid for, but is not held against the shell: the parser has bounded it.
  const std::size_t shared = shared_;
  add(state.at.code);
  shared_ = shared;
}

}  // namespace vproc::shell
