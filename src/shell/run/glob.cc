#include "shell/run/glob.h"

#include <algorithm>

#include "shell/pattern.h"

namespace vproc::shell {
namespace {

using Branch = Globbing::Branch;

// Moves the components that have no wildcard from the front of the pattern to the path.
void skip_literal_components(Branch& branch) {
  std::string_view rest = branch.pattern;
  while (!rest.empty()) {
    const std::string_view component = rest.substr(0, rest.find('/'));
    if (has_wildcard(component)) break;
    branch.path += unescaped(component);
    if (component.size() < rest.size()) branch.path += '/';
    rest.remove_prefix(std::min(component.size() + 1, rest.size()));
  }
  branch.pattern.erase(0, branch.pattern.size() - rest.size());
}

void follow_branch(Process& process, Globbing& globbing) {
  Branch branch = globbing.branches.back();
  skip_literal_components(branch);
  if (branch.pattern.empty()) {
    if (process.stat(branch.path, false).error == 0) globbing.matches.push_back(std::move(branch.path));
    return globbing.branches.pop_back();
  }
  const Answer& listing =
      process.ask([&] { return Io::list(process.absolute(branch.path.empty() ? "." : branch.path)); });
  globbing.branches.pop_back();
  const std::string_view component = std::string_view(branch.pattern).substr(0, branch.pattern.find('/'));
  const bool wants_hidden = component.starts_with('.') || component.starts_with("\\.");
  for (const std::string& name : listing.names) {
    if ((name.starts_with('.') && !wants_hidden) || !matches(component, name)) continue;
    process.burn(branch.path.size() + branch.pattern.size());
    if (component.size() == branch.pattern.size()) {
      globbing.matches.push_back(branch.path + name);
    } else {
      globbing.branches.push_back({branch.path + name + '/', branch.pattern.substr(component.size() + 1)});
    }
  }
}

}  // namespace

void expand_pathnames(Process& process) {
  Globbing& globbing = process.scratch().globbing;
  require_intact(globbing.next < globbing.fields.size());
  Globbing::Field& field = globbing.fields[globbing.next];
  if (!field.pattern.empty()) globbing.branches.push_back({"", std::exchange(field.pattern, {})});
  if (!globbing.branches.empty()) return follow_branch(process, globbing);

  std::vector<Text>& words = process.scratch().words;
  std::ranges::sort(globbing.matches);
  for (const std::string& match : globbing.matches) words.emplace_back(match);
  if (globbing.matches.empty()) words.push_back(field.text);
  globbing.matches.clear();
  if (++globbing.next == globbing.fields.size()) globbing = {};
}

}  // namespace vproc::shell
