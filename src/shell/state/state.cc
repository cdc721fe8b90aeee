#include "shell/state/state.h"

#include "base/callbacks.h"

namespace vproc::shell {
namespace {

// Code, and the tree that it is made from, against the text that it came from.
constexpr std::size_t bytes_per_instruction = 64;

std::size_t of(const Text& text) { return text.footprint(); }
std::size_t of(const std::string& text) { return sizeof(text) + text.size(); }
std::size_t of(const Variable& variable) { return of(variable.name) + of(variable.value); }
std::size_t of(const Globbing::Field& field) { return of(field.text) + of(field.pattern); }
std::size_t of(const Globbing::Branch& branch) { return of(branch.path) + of(branch.pattern); }
std::size_t of(const Trap& trap) { return of(trap.action); }
std::size_t of(const Effect& effect) { return effect.io.footprint(); }
std::size_t of(const Code& code) {
  return 2 * code.identity.size() + bytes_per_instruction * code.instructions.size();
}
std::size_t of(const Settings& settings);
std::size_t of(const Functions& functions);
std::size_t of(const Frame& frame);

template <class T>
std::size_t of(const std::vector<T>& items) {
  std::size_t bytes = 0;
  for (const T& item : items) bytes += of(item);
  return bytes;
}

template <class T>
std::size_t of(const std::shared_ptr<T>& shared) {
  return share_of(shared, [](const T& whole) { return of(whole); });
}

std::size_t of(const Settings& settings) {
  std::size_t bytes = of(settings.directory);
  for (const auto& [name, value] : settings.aliases) bytes += 2 * of(name) + of(value);
  return bytes;
}

std::size_t of(const Functions& functions) {
  std::size_t bytes = 0;
  for (const auto& [name, function] : functions.table()) bytes += 2 * of(name) + of(function.code);
  return bytes;
}

std::size_t of(const std::unique_ptr<Scratch>& scratch) {
  if (scratch == nullptr) return 0;
  return of(scratch->words) + of(scratch->open.text) + of(scratch->open.pattern) + of(scratch->input) +
         of(scratch->effects) + of(scratch->globbing.fields) + of(scratch->globbing.branches) +
         of(scratch->globbing.matches);
}

std::size_t of(const Frame& frame) {
  return sizeof(Frame) +
         std::visit(Overloaded{[](const Input& input) { return of(input.text) + of(input.back.to.code); },
                               [](const FunctionCall& call) {
                                 return of(call.callers_arguments.all) + of(call.hidden);
                               },
                               [](const Loop& loop) { return of(loop.items); },
                               [](const Scope& scope) { return of(scope.variables); },
                               [](const Handler& handler) { return of(handler.interrupted); }},
                    frame);
}

}  // namespace

std::size_t footprint(const State& state) {
  return of(state.frames) + of(state.scratch) + state.variables.footprint() + of(state.arguments.all) +
         of(state.functions) + of(state.settings) + of(state.traps) +
         (state.jobs != nullptr ? state.jobs->footprint() : 0);
}

}  // namespace vproc::shell
