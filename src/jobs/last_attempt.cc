#include "jobs/last_attempt.h"

namespace vproc {

void await_last_attempt(Ledger& ledger, JobId job, const std::function<void()>& done) {
  ledger.await_rerun(job, [&ledger, done](const Result<JobRecord>& record) {
    if (record && record->successor) return await_last_attempt(ledger, *record->successor, done);
    done();
  });
}

}  // namespace vproc
