#include "shell/state/functions.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace vproc::shell {
namespace {

constexpr std::size_t max_analyses = 256;
// An analysis that would look at more names, or bytes of traps, than this says that everything is needed.
constexpr std::size_t max_analysed = 1 << 13;
constexpr auto read_by_the_shell =
    std::to_array<std::string_view>({"IFS", "PATH", "HOME", "PWD", "OLDPWD", "CDPATH", "OPTIND", "PS4"});

// False if the action does not parse.
bool compile_all(std::string_view action, Library& library, std::vector<CodePtr>& codes) {
  try {
    while (!action.empty()) {
      const Compiled compiled = library.compile({.text = action}, {});
      codes.push_back(compiled.code);
      action.remove_prefix(compiled.length);
    }
    return true;
  } catch (const SyntaxError&) {
    return false;
  }
}

}  // namespace

const Function* Functions::find(std::string_view name) const {
  const auto found = table_.find(name);
  return found != table_.end() ? &found->second : nullptr;
}

void Functions::define(Function function) {
  table_[std::string(function.site().name.view())] = function;
  analyses_.clear();
}

void Functions::remove(std::string_view name) {
  table_.erase(name);
  analyses_.clear();
}

const Needs& Functions::needs_of(const CodePtr& code, const ForkSite& site, const Function* also_called,
                                 Library& library) const {
  const std::pair key(&site, also_called != nullptr ? &also_called->site() : nullptr);
  if (const auto known = analyses_.find(key); known != analyses_.end() && !known->second.code.expired())
    return known->second.needs;
  if (analyses_.size() == max_analyses || hashes_kept_ > max_analysed) {
    analyses_.clear();
    hashes_kept_ = 0;
  }
  std::vector<const Mentions*> roots{&site.mentions};
  if (also_called != nullptr) roots.push_back(&also_called->site().mentions);
  const Needs& needs = (analyses_[key] = {code, analyse(std::move(roots), library)}).needs;
  hashes_kept_ += needs.hashes.capacity();
  return needs;
}

Needs Functions::analyse(std::vector<const Mentions*> unvisited, Library& library) const {
  // A function has arguments of its own. But a trap that it sets may run after it has returned.
  Needs needs{.everything = false, .arguments = unvisited.front()->arguments};
  for (const std::string_view name : read_by_the_shell) needs.hashes.push_back(hash_of(name));
  std::vector<CodePtr> trap_code;

  absl::flat_hash_set<const Mentions*> seen;
  for (std::size_t analysed = 0; !unvisited.empty();) {
    const Mentions& mentions = *unvisited.back();
    unvisited.pop_back();
    if (!seen.insert(&mentions).second) continue;
    analysed += mentions.variables.size() + mentions.commands.size();
    for (const std::string& action : mentions.trap_actions) analysed += action.size();
    if (mentions.anything || analysed > max_analysed) return {};
    needs.numbers = needs.numbers || mentions.numbers;
    needs.hashes.insert(needs.hashes.end(), mentions.variables.begin(), mentions.variables.end());
    for (const std::string& command : mentions.commands) {
      if (const Function* function = find(command)) unvisited.push_back(&function->site().mentions);
    }
    std::size_t fresh = trap_code.size();
    for (const std::string& action : mentions.trap_actions) {
      if (!compile_all(action, library, trap_code)) return {};
    }
    for (; fresh < trap_code.size(); ++fresh) {
      unvisited.push_back(&trap_code[fresh]->mentions);
      needs.arguments = needs.arguments || trap_code[fresh]->mentions.arguments;
    }
  }
  std::ranges::sort(needs.hashes);
  needs.hashes.erase(std::unique(needs.hashes.begin(), needs.hashes.end()), needs.hashes.end());
  return needs;
}

}  // namespace vproc::shell
