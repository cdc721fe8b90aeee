// A job that came by a ticket bears that ticket's stamp, and so does any job that it starts. Once the ticket
// is revoked, such a job starts no other. A node knows only that a caller is in some job of its user's, so it
// goes by all of those that it has. A caller that may be in a job which the node lacks is taken for the
// worst.
#pragma once

#include "daemon/session.h"
#include "vproc/kernel.h"

namespace vproc {

std::optional<std::uint32_t> stamp_for_job_of(const Session& session, const Kernel& kernel,
                                              const Roster& roster);
std::optional<client::Failure> objection_of_revocation(const Session& session, const Kernel& kernel,
                                                       const Roster& roster);

}  // namespace vproc
