// The two commands that begin a cluster of etcd: from nothing, and from a snapshot.
//
// Each writes a new token into the members' files, so the cluster has a new ID, and no earlier disk can join
// it. They are run on each member's machine. The token follows from the one before and from the snapshot's
// bytes, so machines that are given the same file agree on it, and members whose logs are equal have equal
// databases.
#pragma once

#include "cli/guard/member.h"

namespace vproc::guard {

struct Beginning {
  std::vector<Member> members;  // Those of one store that are on this machine.
  std::string token;            // Unless it is empty, another machine's, which these are to agree with.
};

// Both give the token. Each member keeps its former data as `member.before`.
Outcome<std::string> found(const Beginning& beginning);
// The file is a snapshot, or with `is_bare_database` a member's own database, which has no checksum at its
// end.
Outcome<std::string> restore(const Beginning& beginning, const std::filesystem::path& file,
                             bool is_bare_database);

}  // namespace vproc::guard
