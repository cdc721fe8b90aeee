#include "client/steer_job.h"

namespace vproc::client {

void steer_job(Client& client, JobId job, const room::SettingsChange& change,
               std::function<void(Answer<SteerJob::Reply>)> done) {
  client.start(SteerJob{job},
               [&client, change, done = std::move(done)](const Answer<SteerJob::Reply>& present) {
                 if (!present || change == room::SettingsChange()) return done(present);
                 client.start(SteerJob{present->job, change, present->next_revision}, done);
               });
}

}  // namespace vproc::client
