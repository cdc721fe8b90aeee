#include "agent/permits.h"

namespace vproc::agent {

std::shared_ptr<void> Permits::ask(const Job& job, std::function<void()> on_granted) {
  const auto [entry, is_new] = applications_.try_emplace(job.id, Application{job.uid});
  Application& application = entry->second;
  if (is_new) {
    User& user = users_[job.uid];
    application.place = user.line.insert(user.line.end(), job.id);
    if (user.granted < most_per_user_) grant(application);
  }
  const auto asker = application.askers.insert(application.askers.end(), std::move(on_granted));
  return {nullptr, lifetime_.guard([this, &application, asker, id = job.id](const void*) {
            application.askers.erase(asker);
            if (application.askers.empty()) withdraw(id);
          })};
}

std::shared_ptr<void> Permits::take(const Job& job) {
  std::shared_ptr<void> held = ask(job, [] {});
  if (Application& application = applications_.at(job.id); application.place) grant(application);
  return held;
}

bool Permits::is_granted(JobId job) const {
  const auto found = applications_.find(job);
  return found != applications_.end() && !found->second.place;
}

bool Permits::would_grant(const Job& job) const {
  const auto user = users_.find(job.uid);
  return user == users_.end() || user->second.granted < most_per_user_ || is_granted(job.id);
}

void Permits::grant(Application& application) {
  User& user = users_.at(application.user);
  user.line.erase(*std::exchange(application.place, std::nullopt));
  ++user.granted;
  for (const auto& on_granted : application.askers) on_granted();
}

void Permits::withdraw(JobId job) {
  const Application application = std::move(applications_.extract(job).mapped());
  User& user = users_.at(application.user);
  if (application.place) {
    user.line.erase(*application.place);
    return;
  }
  --user.granted;
  if (user.granted < most_per_user_ && !user.line.empty()) grant(applications_.at(user.line.front()));
}

}  // namespace vproc::agent
