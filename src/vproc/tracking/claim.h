// A claim tells an ID's tracker that a node has a stake in it. An ID is free when no claim is left.
#pragma once

#include <string_view>

#include "base/serial_hash.h"
#include "vproc/types.h"

namespace vproc {

enum class Role : std::uint8_t {
  host,      // The process is here, or we hold its image or its status until another node has it.
  deposit,   // A subreaper here may be about to adopt that process, or one of that group or session.
  parent,    // Its entry in a child table is here.
  group,     // Something here belongs to the group...
  session,   // ...or the session...
  job,       // ...or the job.
  listed,    // The job is still listed.
  anchor,    // A member of the group has a parent that keeps it from being orphaned.
  stopped,   // A member of the group is stopped, or about to be...
  stranded,  // ...and is owed no hang-up, since it stopped while the group was orphaned.
};

constexpr Role role_of(Scope::Kind kind) {
  switch (kind) {
    case Scope::Kind::group: return Role::group;
    case Scope::Kind::session: return Role::session;
    case Scope::Kind::job: return Role::job;
    default: return Role::host;
  }
}

struct Claim {
  Pid id;
  Role role = Role::host;
  auto operator<=>(const Claim&) const = default;
};

struct ClaimHash {
  std::size_t operator()(const Claim& claim) const {
    return SerialHash()(claim.id.number, static_cast<std::uint8_t>(claim.role));
  }
};

struct ClaimChange {
  static constexpr std::string_view name = "Claim";
  // `reap` is a drop which adds that the process is gone for good, whoever still claims to host it.
  // `haunt` says that a node which has died may have had this claim, unknown to the tracker.
  enum class Op : std::uint8_t { add, drop, reap, haunt };
  Claim claim;
  Op op = Op::add;
  ViewNumber view = 0;
};

}  // namespace vproc
