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

void add_match(Process& process, std::string_view path) {
  std::vector<Text>& words = process.scratch().words;
  process.check_size(words.size() * sizeof(Text));
  words.emplace_back(path);
  process.scratch().globbing.has_matched = true;
}

// Branches are followed in order of path, so that the matches come sorted and no step need sort them all.
void follow_branch(Process& process, Globbing& globbing) {
  Branch branch = globbing.branches.back();
  skip_literal_components(branch);
  if (branch.pattern.empty()) {
    if (process.stat(branch.path, false).error == 0) add_match(process, branch.path);
    return globbing.branches.pop_back();
  }
  const Answer& listing = process.list(branch.path.empty() ? "." : branch.path);
  globbing.branches.pop_back();
  const std::string_view component = std::string_view(branch.pattern).substr(0, branch.pattern.find('/'));
  const bool wants_hidden = component.starts_with('.') || component.starts_with("\\.");
  const Pattern pattern(component, process.effort);
  const std::ptrdiff_t older = std::ssize(globbing.branches);
  for (const std::string& name : listing.names) {
    if ((name.starts_with('.') && !wants_hidden) || !pattern.matches(name)) continue;
    process.effort.add(1 + (branch.path.size() + branch.pattern.size()) / 128);
    if (component.size() == branch.pattern.size()) {
      add_match(process, branch.path + name);
    } else {
      process.effort.add(8);
      globbing.branches.push_back({branch.path + name + '/', branch.pattern.substr(component.size() + 1)});
    }
  }
  std::ranges::sort(globbing.branches.begin() + older, globbing.branches.end(), std::greater(),
                    &Branch::path);
}

}  // namespace

void expand_pathnames(Process& process) {
  Globbing& globbing = process.scratch().globbing;
  require_intact(globbing.next < globbing.fields.size());
  Globbing::Field& field = globbing.fields[globbing.next];
  if (!field.pattern.empty()) globbing.branches.push_back({"", std::exchange(field.pattern, {})});
  if (!globbing.branches.empty()) return follow_branch(process, globbing);

  if (!globbing.has_matched) process.scratch().words.push_back(field.text);
  globbing.has_matched = false;
  if (++globbing.next == globbing.fields.size()) globbing = {};
}

}  // namespace vproc::shell
