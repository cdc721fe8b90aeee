// The builtins that say, or change, what a command's name means.
#include <unistd.h>

#include "shell/builtins/builtin.h"
#include "shell/run/programs.h"
#include "shell/syntax/parser.h"

namespace vproc::shell {
namespace {

constexpr std::size_t max_hashed = 4096;
// A fork shares the aliases, and its first change to the settings copies them.
constexpr std::size_t max_aliases = 4096, max_alias_size = 16 << 10;

struct Meaning {
  std::string brief;     // For `command -v`.
  std::string sentence;  // What follows "NAME is ".
};

std::optional<Meaning> meaning_of(Process& process, const std::string& name, std::string_view path) {
  const Aliases& aliases = process.state.settings->aliases;
  const Builtin* builtin = find_builtin(name);
  if (is_reserved_word(name)) return Meaning{name, "a shell keyword"};
  if (const auto alias = aliases.find(name); alias != aliases.end()) {
    return Meaning{fmt::format("alias {}={}", name, quote(alias->second)), "an alias for " + alias->second};
  }
  if (builtin != nullptr && builtin->is_special) return Meaning{name, "a special shell builtin"};
  if (process.state.functions->find(name) != nullptr) return Meaning{name, "a shell function"};
  if (builtin != nullptr) return Meaning{name, "a shell builtin"};
  if (const OrErrno<std::string> found = search(process, name, path, X_OK)) return Meaning{*found, *found};
  if (is_managed_program(name)) return Meaning{name, "a managed program"};
  return std::nullopt;
}

Outcome describe_commands(Invocation& call, bool brief, std::string_view path) {
  int status = 0;
  for (const Text& operand : call.operands) {
    const std::string name(operand.view());
    const std::optional<Meaning> meaning = meaning_of(call.process, name, path);
    if (meaning) call.process.effort.add_scan(meaning->brief.size() + meaning->sentence.size());
    if (!meaning) status = 127;
    if (brief && meaning) call.out += meaning->brief + '\n';
    if (!brief) call.out += name + (meaning ? " is " + meaning->sentence : ": not found") + '\n';
  }
  return status;
}

Outcome type(Invocation& call) {
  call.skip_options();
  return describe_commands(call, false, call.process.value_of(names::path));
}

// `command NAME` itself is part of the search for commands.
Outcome command(Invocation& call) {
  std::string_view path = call.process.value_of(names::path);
  char form = 0;
  while (const char option = call.next_option("pvV")) {
    if (option == 'p') path = default_path;
    if (option != 'p' && form != 'V') form = option;
  }
  return form != 0 ? describe_commands(call, form == 'v', path) : 0;
}

// PATH is searched afresh for each command, so this only checks names and lists them.
Outcome hash(Invocation& call) {
  Process& process = call.process;
  bool forgets = false;
  while (call.next_option("r") != 0) forgets = true;
  auto hashed = forgets ? decltype(Settings::hashed)() : process.state.settings->hashed;
  for (const auto& [name, path] : hashed) {
    if (call.operands.empty()) call.out += path + '\n';
  }
  for (const Text& name : call.operands) {
    if (find_builtin(name) != nullptr || process.state.functions->find(name) != nullptr) continue;
    if (const OrErrno<std::string> path = search(process, name, process.value_of(names::path), X_OK)) {
      hashed[std::string(name.view())] = *path;
    } else if (!is_managed_program(name)) {
      call.warn(fmt::format("{}: not found", name.view()));
    }
  }
  if (hashed.size() > max_hashed) hashed.clear();
  unshare(process.state.settings).hashed = std::move(hashed);
  return call.errors.empty() ? 0 : 1;
}

Outcome alias(Invocation& call) {
  if (!call.operands.empty() && call.operands.front() == "--") call.operands = call.operands.subspan(1);
  Aliases& aliases = unshare(call.process.state.settings).aliases;
  const auto show = [&](const Aliases::value_type& entry) {
    call.out += fmt::format("{}={}\n", entry.first, quote(entry.second));
    call.process.effort.add_scan(entry.second.size());
    call.process.check_size(call.out.size());
  };
  if (call.operands.empty()) std::ranges::for_each(aliases, show);
  for (const std::string_view operand : call.operands) {
    if (const std::size_t equals = operand.find('=', 1); equals != std::string_view::npos) {
      if (operand.size() > max_alias_size) raise_error("Out of space: an alias is too long");
      if (aliases.size() == max_aliases)
        raise_error("Out of space: a shell may have {} aliases", max_aliases);
      aliases[std::string(operand.substr(0, equals))] = operand.substr(equals + 1);
    } else if (const auto entry = aliases.find(operand); entry != aliases.end()) {
      show(*entry);
    } else {
      call.warn(fmt::format("{} not found", operand));
    }
  }
  return call.errors.empty() ? 0 : 1;
}

Outcome unalias(Invocation& call) {
  Aliases& aliases = unshare(call.process.state.settings).aliases;
  while (call.next_option("a") != 0) aliases.clear();
  for (const std::string_view operand : call.operands) {
    if (aliases.erase(std::string(operand)) == 0) call.warn(fmt::format("{} not found", operand));
  }
  return call.errors.empty() ? 0 : 1;
}

}  // namespace

std::span<const Builtin> lookup_builtins() {
  static constexpr auto table = std::to_array<Builtin>(
      {{"type", type}, {"command", command}, {"hash", hash}, {"alias", alias}, {"unalias", unalias}});
  return table;
}

}  // namespace vproc::shell
