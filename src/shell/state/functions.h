// A shell's functions, shared between relatives until one of them defines another.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "shell/code/library.h"
#include "shell/shared_charge.h"
#include "shell/state/variables.h"

namespace vproc::shell {

struct Function {
  const FunctionSite& site() const { return code->functions[index]; }

  CodePtr code;
  std::uint32_t index = 0;
};

class Functions {
 public:
  using Table = absl::btree_map<std::string, Function, std::less<>>;

  const Function* find(std::string_view name) const;
  const Table& table() const { return table_; }
  void define(Function function);
  void remove(std::string_view name);

  // What the stages of `site`, which is part of `code`, could read when these are the functions.
  const Needs& needs_of(const CodePtr& code, const ForkSite& site, const Function* also_called,
                        Library& library) const;

  SharedCharge charge;

 private:
  struct Analysis {
    std::weak_ptr<const Code> code;  // Once it has gone, the site's address may be another's.
    Needs needs;
  };
  // The first of `unvisited` is the fork site's; the others are functions'.
  Needs analyse(std::vector<const Mentions*> unvisited, Library& library) const;

  Table table_;
  mutable absl::flat_hash_map<std::pair<const ForkSite*, const FunctionSite*>, Analysis> analyses_;
  mutable std::size_t hashes_kept_ = 0;  // At most.
};

}  // namespace vproc::shell
