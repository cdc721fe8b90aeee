#include "client/job_list.h"

#include <algorithm>

namespace vproc::client {
namespace {

using Rows = std::vector<JobRow>;

void gather(Client& client, const ListJobs& request, Rows earlier, std::function<void(Answer<Rows>)> done) {
  client.start(request, [&client, rows = std::move(earlier),
                         done = std::move(done)](Answer<ListJobs::Reply> page) mutable {
    if (!page) return done(tl::unexpected(std::move(page.error())));
    std::ranges::move(page->rows, std::back_inserter(rows));
    if (page->next) return gather(client, {.from = *page->next}, std::move(rows), std::move(done));
    std::ranges::stable_sort(rows, {}, [](const JobRow& row) { return row.record.started; });
    done(std::move(rows));
  });
}

}  // namespace

void list_jobs(Client& client, std::optional<JobId> job, std::function<void(Answer<Rows>)> done) {
  gather(client, {job}, {}, std::move(done));
}

Answer<Rows> list_jobs(Client& client, std::optional<JobId> job) {
  std::optional<Answer<Rows>> rows;
  list_jobs(client, job, [&](Answer<Rows> given) { rows = std::move(given); });
  while (!rows) client.wait();
  return std::move(*rows);
}

}  // namespace vproc::client
